#include "unit/scenario/folder.h"

namespace simclock::scenario {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// In the style of the Internet Topology Zoo: a repeated label, parallel edges, and a node without coordinates.
constexpr const char* kZooGml = R"(graph [
  Network "Example" multigraph 1
  node [ id 0 label "New York" Longitude 0.0 Latitude 0 ]
  node [ id 1 label "AT&T" Longitude 9.0 Latitude 0 ]
  node [ id 2 label "None" ]
  node [ id 7 label "None" ]
  edge [ source 0 target 1 LinkSpeed "1" LinkSpeedRaw 1000000000.0 ]
  edge [ source 0 target 1 latency "3 ms" bandwidth "5 Mbit" packet_loss 0.25 jitter "1 us" ]
  edge [ source 1 target 2 id "e2" ]
  edge [ source 2 target 7 ]
  edge [ source 7 target 7 ]
])";

std::string importing(const std::string& fabric, const std::string& at = "isp") {
  return kHeader + "network: {fabrics: {isp: " + fabric + "}}\nguests: {g: {run: sleep 1, at: " + at + "}}";
}

TEST(Network, GeneratesFabricsAndTheirBorders) {
  const Scenario scenario = Folder().load(kHeader + R"(
network:
  link: {latency: 2us}
  fabrics:
    eu: {fat_tree: 4}
    us: {leaf_spine: {leaves: 3, spines: 2}, link: {bandwidth: 100Gbps}}
  links: [{between: [eu, us], latency: 40ms}]
guests:
  edge: {count: 8, at: eu, run: sleep 1}
  far: {at: us.leaf2, run: sleep 1}
)");
  EXPECT_THAT(scenario.network.routers, SizeIs(20 + 5 + 2));
  EXPECT_THAT(scenario.network.links, SizeIs(32 + 6 + 4 + 2 + 1));
  EXPECT_THAT(std::span(scenario.network.routers).first(5),
              ElementsAre("eu.edge0", "eu.edge1", "eu.agg0", "eu.agg1", "eu.edge2"));
  EXPECT_EQ(least_latency(scenario, "edge0", "edge1"), 24us);
  EXPECT_EQ(least_latency(scenario, "edge0", "edge7"), 28us);
  EXPECT_EQ(least_latency(scenario, "edge0", "far"), 40ms + 30us);
  EXPECT_THAT(links_between(scenario, "us.spine1", "us.border"), ElementsAre(LinkSpec{{100'000'000'000}, 2us}));
}

TEST(Network, APathOfRoutersSharesItsLatencyAndLosesOnce) {
  const Scenario scenario = Folder().load(kHeader + R"(
network:
  routers: {r: {count: 2}}
  links: [{between: [r0, r1], paths: 2, via: 2, latency: 500us, loss: 1%}]
guests: {g: {count: 2, at: "r{{index}}", run: sleep 1}}
)");
  EXPECT_THAT(scenario.network.routers, SizeIs(6));
  EXPECT_EQ(least_latency(scenario, "g0", "g1"), 520us);
  EXPECT_EQ(links_between(scenario, "r0", "r0-r1.path1.via0").at(0).loss, 0.01);
  EXPECT_EQ(links_between(scenario, "r0-r1.path1.via1", "r1").at(0).loss, 0);
}

TEST(ImportedGraph, EdgesWinThenTheFabricThenCoordinatesThenDefaults) {
  const Folder folder;
  folder.write("zoo.gml", std::string("\xef\xbb\xbf") + kZooGml);
  const LinkSpec explicit_edge{{5'000'000}, 3ms, 1us, 0.25};
  // Nine degrees of the equator are 1,000.754 km.
  const Scenario plain = folder.load(importing("{file: zoo.gml}"));
  EXPECT_THAT(plain.network.routers, ElementsAre("isp.New York", "isp.AT&T", "isp.2", "isp.7"));
  EXPECT_THAT(links_between(plain, "isp.New York", "isp.AT&T"),
              ElementsAre(LinkSpec{{1'000'000'000}, 5'003'772ns}, explicit_edge));
  EXPECT_THAT(links_between(plain, "isp.2", "isp.7"), ElementsAre(LinkSpec{}));
  EXPECT_THAT(plain.warnings, ElementsAre(HasSubstr("2 of 4 edges have neither")));

  const Scenario set = folder.load(importing("{file: zoo.gml, link: {latency: 1ms}}", "isp.1"));
  EXPECT_THAT(links_between(set, "isp.New York", "isp.AT&T"),
              ElementsAre(LinkSpec{{1'000'000'000}, 1ms}, explicit_edge));
  EXPECT_EQ(router_of(set, "g"), "isp.AT&T");
  EXPECT_THAT(set.warnings, IsEmpty());
  EXPECT_THAT(folder.error(importing("{file: zoo.gml}", "isp.None")), HasSubstr("write one of: isp.2, isp.7"));
}

TEST(ImportedGraph, GmlIdsMayBeAsLargeAsOpenStreetMaps) {
  const Folder folder;
  const std::string nodes = R"(graph [ id 5000000000
# node [ id 6000000000
    node [ graphics [ id 1 ] id 0 note "id 7000000000 ]" ] node [ id 4294967295 ] node [ id -2147483649 ]
    node [ id 9007199254740992 ] node [ id +09007199254740993 ] edge [ source -0 target 4294967295 ] )";
  folder.write("g.gml", nodes + "edge [ id 3 source 9007199254740993 target -2147483649 bandwidth 5000000000 ] ]");
  const Scenario scenario = folder.load(importing("{file: g.gml, units: {bandwidth: bps}}", "isp.4294967295"));
  EXPECT_THAT(scenario.network.routers, ElementsAre("isp.0", "isp.4294967295", "isp.-2147483649",
                                                    "isp.9007199254740992", "isp.9007199254740993"));
  EXPECT_THAT(links_between(scenario, "isp.0", "isp.4294967295"), SizeIs(1));
  EXPECT_THAT(links_between(scenario, "isp.9007199254740993", "isp.-2147483649"),
              ElementsAre(LinkSpec{{5'000'000'000}}));

  const auto error_with = [&](const char* more) {
    folder.write("g.gml", nodes + more + " ]");
    return folder.error(importing("{file: g.gml}"));
  };
  EXPECT_THAT(error_with("edge [ source 0 target 1 ]"), HasSubstr("no node has the id 1"));
  EXPECT_THAT(error_with("node [ id 4294967295 ]"), HasSubstr("two nodes have the id 4294967295"));
  EXPECT_THAT(error_with("node [ id 1e3 ] edge [ source 1000target 0.0 ]"), IsEmpty());
  EXPECT_THAT(error_with("node [ id 18446744073709551616 ]"), HasSubstr("more than 64 bits"));
  EXPECT_THAT(error_with("node [ id 1.5 ]"), HasSubstr("1.5 is not a whole number"));
  EXPECT_THAT(error_with("edge [ source 1e-5000 target 4294967295 ]"), HasSubstr("1e-5000 is not a whole number"));
  EXPECT_THAT(error_with("node [ id 7.000000000000000000000000001 ]"), HasSubstr("not a whole number"));
  EXPECT_THAT(error_with("node [ id 0.70e1 ] node [ id 80e-1 ] edge [ source 0e-5000 target 7 ]"), IsEmpty());
}

TEST(ImportedGraph, GmlIsReadAsOtherToolsWriteIt) {
  const Folder folder;
  folder.write("g.gml", R"(Creator "yEd" graph [  # a comment, with [ and "
    edge [ source "a" target b latency 2. loss 1.E-05 weight +INF bandwidth .5 ]  # before its nodes
    node [ id "a" label "Malm&#246;" x NAN ] node [ id "b" label "Z&uuml;rich &#x26; AT&T; #1" graphics [ x -INF ] ] ])");
  const Scenario scenario = folder.load(importing("{file: g.gml, units: {latency: ms, bandwidth: Gbps}}", "isp.a"));
  EXPECT_THAT(links_between(scenario, "isp.Malmö", "isp.Zürich & AT&T; #1"),
              ElementsAre(LinkSpec{.bandwidth{500'000'000}, .latency = 2ms, .loss = 0.00001}));
}

TEST(ImportedGraph, BadGmlIsRefusedWithItsLine) {
  const Folder folder;
  for (const auto& [text, cause] : std::map<std::string, std::string>{{"node [ id 1 ]", "ends before a ]"},
                                                                      {"node [ id 1 x ms ] ]", "needs double quotes"},
                                                                      {"node [ label \"a ] ]", "not closed"},
                                                                      {"node [ id 1 id 2 ] ]", "given twice"},
                                                                      {"edge [ source 0 ] ]", "a source and a target"},
                                                                      {"node [ x 1,5 ] ]", "',5' is neither"},
                                                                      {"] graph [ ]", "a second graph"}}) {
    folder.write("g.gml", "graph [ node [ id 0 ]\n" + text);
    EXPECT_THAT(folder.error(importing("{file: g.gml}")), testing::AllOf(HasSubstr("line 2"), HasSubstr(cause)));
  }
}

TEST(ImportedGraph, GraphMlNumbersNeedAUnit) {
  const Folder folder;
  folder.write("g.graphml", R"(<?xml version="1.0" encoding="utf-8"?>
<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
  <key attr.name="label" attr.type="string" for="node" id="d0"/>
  <key attr.name="latency" attr.type="double" for="edge" id="d1"/>
  <graph edgedefault="directed">
    <node id="n0"><data key="d0">Zürich</data></node> <node id="n1"/>
    <edge source="n0" target="n1"><data key="d1">2.5</data></edge>
    <edge source="n1" target="n0"><data key="d1">2.5</data></edge>
  </graph>
</graphml>)");
  EXPECT_THAT(folder.error(importing("{file: g.graphml}")), HasSubstr(": 2.5 has no unit"));
  const Scenario scenario = folder.load(importing("{file: g.graphml, units: {latency: ms}}"));
  EXPECT_THAT(links_between(scenario, "isp.Zürich", "isp.n1"), ElementsAre(LinkSpec{.latency = 2500us}));
}

TEST(ImportedGraph, GraphMlMayDeclareANameForEachOfItsTypes) {
  const Folder folder;
  folder.write("g.graphml", R"(<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
  <key attr.name="latency" attr.type="double" for="edge" id="d0"/>
  <key attr.name="latency" attr.type="long" for="edge" id="d1"/>
  <graph edgedefault="undirected">
    <node id="a"/> <node id="b"/>
    <edge source="a" target="b"><data key="d0">2.5</data></edge>
    <edge source="a" target="b"><data key="d1">7</data></edge>
  </graph>
</graphml>)");
  EXPECT_THAT(links_between(folder.load(importing("{file: g.graphml, units: {latency: ms}}")), "isp.a", "isp.b"),
              ElementsAre(LinkSpec{.latency = 2500us}, LinkSpec{.latency = 7ms}));
}

TEST(ImportedGraph, AnEdgesLengthWinsOverCoordinates) {
  const Folder folder;
  folder.write("g.gml", R"(graph [ node [ id 0 lon 0 lat 0 ] node [ id 1 lon 9 lat 0 ]
    edge [ source 0 target 1 dist 1500.5 ] edge [ source 0 target 1 length_km "20 km" ] edge [ source 0 target 1 ] ])");
  EXPECT_THAT(
      links_between(folder.load(importing("{file: g.gml}")), "isp.0", "isp.1"),
      ElementsAre(LinkSpec{.latency = 7'502'500ns}, LinkSpec{.latency = 100us}, LinkSpec{.latency = 5'003'772ns}));
  folder.write("g.gml", "graph [ node [ id 0 ] node [ id 1 ] edge [ source 0 target 1 dist -4 ] ]");
  EXPECT_THAT(folder.error(importing("{file: g.gml}")), HasSubstr("nodes 0 and 1: '-4' is not a length in km"));
}

TEST(ImportedGraph, ADrawingsCoordinatesAreNeverTakenForDegrees) {
  const Folder folder;
  const std::string nodes =
      "graph [ node [ id 0 lon 5 lat 8 ] node [ id 1 lon 70 lat 60 ] node [ id 2 lon 3 lat 420 ] ";
  folder.write("g.gml", nodes + "edge [ source 0 target 1 ] ]");
  EXPECT_THAT(folder.error(importing("{file: g.gml}")), HasSubstr("node 2 has latitude 420"));
  EXPECT_THAT(folder.error(importing("{file: g.gml, link: {latency: 1ms}}")), IsEmpty());
  folder.write("g.gml", nodes + "edge [ source 0 target 1 dist 80 ] ]");
  EXPECT_THAT(links_between(folder.load(importing("{file: g.gml}")), "isp.0", "isp.1"),
              ElementsAre(LinkSpec{.latency = 400us}));
}

TEST(ImportedGraph, GraphMlKeepsNestedGraphsDefaultsAndAnyType) {
  const Folder folder;
  folder.write("g.graphml", R"(<graphml>
  <key id='t' for='node' attr.name='label' attr.type='integer'/>
  <key id='l' attr.name='latency' attr.type='duration'><default>2ms</default></key>
  <graph edgedefault='undirected'>
    <edge source='top' target='deep'/>
    <node id='top'><graph edgedefault='directed'>
      <node id='middle'><data key='t'> 7 </data><graph><node id='deep'/></graph></node>
      <edge source='middle' target='deep'><data key='l'>5ms</data></edge>
      <edge source='deep' target='middle'><data key='l'>5ms</data></edge>
    </graph></node>
    <edge source='deep' target='top'/>
  </graph>
</graphml>)");
  const Scenario scenario = folder.load(importing("{file: g.graphml}"));
  EXPECT_THAT(scenario.network.routers, ElementsAre("isp.top", "isp.deep", "isp.7"));
  EXPECT_THAT(links_between(scenario, "isp.7", "isp.deep"), ElementsAre(LinkSpec{.latency = 5ms}));
  EXPECT_THAT(links_between(scenario, "isp.top", "isp.deep"),
              ElementsAre(LinkSpec{.latency = 2ms}, LinkSpec{.latency = 2ms}));
}

TEST(ImportedGraph, GraphMlThatWouldLoseSomethingIsRefused) {
  const Folder folder;
  for (const auto& [part, cause] :
       {std::pair("<node id='a'/>", "line 2: two nodes have the id 'a'"), std::pair("<hyperedge/>", "hyperedge"),
        std::pair("<locator/>", "another file"), std::pair("<edge source='a'/>", "this edge has no target")}) {
    folder.write("g.graphml", std::string("<graphml><graph><node id='a'/>\n") + part + "</graph></graphml>");
    EXPECT_THAT(folder.error(importing("{file: g.graphml}")), HasSubstr(cause));
  }
}

TEST(ImportedGraph, AGroupIsSpreadOverTheLargestConnectedPart) {
  const Folder folder;
  folder.write("islands.gml", R"(graph [
    node [ id 0 label "Alone" ] node [ id 1 label "" hyperedge 1 ] node [ id 2 label "St. Anne" ] node [ id 3 label "B" ]
    edge [ source 1 target 2 LinkLabel "< 2.5 Gbps" ] ])");
  const Scenario scenario = folder.load(importing("{file: islands.gml}", "isp, count: 4"));
  std::vector<std::string> routers;
  std::ranges::transform(scenario.guests, std::back_inserter(routers),
                         [&](const Guest& guest) { return router_of(scenario, guest.name); });
  EXPECT_THAT(routers, ElementsAre("isp.1", "isp.St. Anne", "isp.1", "isp.St. Anne"));
}

TEST(ImportedGraph, DamageIsNamed) {
  const Folder folder;
  folder.write("bad.gml", "graph [\n node [ id 0 ]\n edge [ source 0 target 5 ]\n]");
  EXPECT_THAT(folder.error(importing("{file: bad.gml}")),
              testing::AllOf(HasSubstr("bad.gml: bad GML"), HasSubstr("line 3")));
  folder.write("bad.graphml", "<graphml><graph>");
  EXPECT_THAT(folder.error(importing("{file: bad.graphml}")), HasSubstr("bad GraphML"));
}

TEST(Network, LossThatReachesNoLinkIsWarnedOf) {
  const auto warnings = [](const std::string& routers) {
    return Folder()
        .load(kHeader + "network: {link: {loss: 1%}, " + routers + "}\nguests: {g: {at: a, run: sleep 1}}")
        .warnings;
  };
  EXPECT_THAT(warnings("routers: [a]"), testing::ElementsAre(testing::HasSubstr("its `access`")));
  EXPECT_THAT(warnings("routers: [a, b], links: [{between: [a, b]}]"), testing::IsEmpty());
}

}  // namespace
}  // namespace simclock::scenario
