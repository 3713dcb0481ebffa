# nginx with four workers serves a file by sendfile and over TLS, and is reloaded and then stopped while curl fetches.
#
#   ./simclock run examples/nginx/nginx.yaml --out out
#   cat out/guests/client0/stdout
duration: 60s

network:
  routers: [site, town]
  links:
    - {between: [site, town], bandwidth: 100Mbps, latency: 10ms}

guests:
  web:
    at: site
    files: {nginx.conf: nginx.conf}
    run:
      - command: ./serve.sh
      - {command: ./reload.sh, start: 3s}
      - {command: nginx -e stderr -p . -c nginx.conf -s quit, start: 30s}
  client:
    count: 4
    at: town
    access: {latency: 2ms}
    run:
      - {command: ./fetch.sh web, start: 1s}
