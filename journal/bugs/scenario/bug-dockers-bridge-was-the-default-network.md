# `network_mode: bridge` joined the project's network

**Showed as:** such a service resolved and reached all those on `default`. `docker-compose config` gives it no such network.

**Found by:** a tester of guests (model-run).

**Cause:** every service without `networks` got `default`.

**Fix:** such services share a network of their own.

**Test:** `test_dockers_own_bridge_is_not_the_projects_network`.

**Failed tries and cost:** they still know each other's names, which in Docker needs `links`.
