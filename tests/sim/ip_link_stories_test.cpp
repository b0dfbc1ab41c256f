// Valleys and consoles that only IP links join.
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::Not;

constexpr NodeId west = node(1);
constexpr NodeId east = node(2);
constexpr double far_away = 100;

IpLink link(NodeId dialler, NodeId listener, Duration delay = 40ms) {
    return {dialler, listener, {delay, delay}, 20ms, 2000};
}

// The odd ids stand in the west, and the even ones in the east. The first two are consoles.
Scenario two_valleys(std::size_t each) {
    std::vector<Point> places;
    for (const Point place : grid_of(each)) {
        places.insert(places.end(), {place, {place.x_m + far_away, place.y_m}});
    }
    return field(places, 2);
}

// Console 2 hears nobody.
Scenario with_a_lone_console(std::size_t count) {
    std::vector<Point> places = grid_of(count);
    places[1].x_m += far_away;
    return field(places, 2);
}

Freshness freshness_at(Mesh& mesh, NodeId reader, LogIndex index) {
    Freshness freshness;
    mesh.call(reader, [&](Node& at, Instant now) { freshness = at.freshness(now, at.entry(index).value()); });
    return freshness;
}

// Every node can date a new command of each console, to within `slack`. The mesh checks that it is no less.
void expect_all_can_date(Mesh& mesh, Duration slack) {
    for (const NodeId console : {west, east}) {
        const TrueTime given = mesh.now();
        const LogIndex index = mesh.delivered_count(console) + 1;
        mesh.submit(console, "now");
        for (const NodeId reader : mesh.running()) {
            ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(reader) >= index; }, 30s));
            const Freshness freshness = freshness_at(mesh, reader, index);
            ASSERT_TRUE(freshness.age) << static_cast<unsigned>(reader);
            EXPECT_LE(*freshness.age, mesh.now() - given + slack);
            EXPECT_FALSE(freshness.catch_up);
        }
    }
}

TEST(IpLinkStory, TwoValleysAreOneMeshWithReceiptsAt600Ms) {
    Scenario scenario = two_valleys(16);
    scenario.ip_links = {link(east, west, 600ms)};
    add_load(scenario, {west, east}, 3, 0s, 30s);
    for (OfferedCommand& command : scenario.commands) {
        command.targets = {command.console == west ? node(32) : node(31)};
    }
    const RunReport report = play(scenario, 45s);
    EXPECT_EQ(report.counts.everywhere, scenario.commands.size());
    EXPECT_EQ(report.counts.unconfirmed, 0);
    EXPECT_LT(report.everywhere.p99, 6);
    EXPECT_LT(report.confirmed.p99, 10);
    EXPECT_GT(report.link_bytes, 200 * scenario.commands.size());
}

// Without collections, the watermarks of a command a second take as many frames as its data.
TEST(IpLinkStory, EachOfTwoLargeValleysCollectsAtItsGateway) {
    Scenario scenario = two_valleys(81);
    scenario.nodes[40].role = scenario.nodes[121].role = Role::console;
    scenario.ip_links = {link(east, west)};
    scenario.warmup = 120s;
    add_load(scenario, {west, east, node(41), node(122)}, 1, 0s, 40s);
    const RunReport report = play(scenario, 55s);
    const auto frames_of = [&](Purpose purpose) {
        return report.air.at(static_cast<std::size_t>(purpose)).frames;
    };
    EXPECT_GT(frames_of(Purpose::unicast), 0);
    EXPECT_LT(2 * frames_of(Purpose::watermarks), frames_of(Purpose::data));
    EXPECT_LT(report.everywhere.p99, 12);
}

TEST(IpLinkStory, ValleysMeetAtAServerWithNoRadio) {
    Scenario scenario = two_valleys(9);
    const NodeId server = node(19);
    scenario.nodes.push_back({server, Role::relay, {1e6, 0}});
    scenario.ip_links = {link(node(3), server, 300ms), link(node(4), server, 300ms)};
    add_load(scenario, {west, east}, 1, 0s, 20s);
    for (OfferedCommand& command : scenario.commands) {
        command.targets = {command.console == west ? node(18) : node(17)};
    }
    const RunReport report = play(scenario, 40s);
    EXPECT_EQ(report.counts.unconfirmed, 0);
    EXPECT_LT(report.confirmed.p99, 10);
    Mesh mesh{scenario};
    mesh.run_for(40s - mesh.now());
    expect_all_can_date(mesh, 4s);
}

TEST(IpLinkStory, AConsoleWithNoRadioTakesACensusAndKnowsWhenItIsCutOff) {
    Scenario scenario = with_a_lone_console(30);
    scenario.ip_links = {link(east, node(3), 600ms)};
    scenario.ip_links[0].outages = {{200s, 240s}};
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.call(east, [](Node& at, Instant now) { at.want_census(now, true); });
    seconds_until(mesh, [&] { return !mesh.host(east).node().awaits_census(); });
    mesh.call(east, [&](Node& at, Instant now) {
        for (const NodeId unit : mesh.nodes()) {
            EXPECT_EQ(at.unit(now, unit).heard, true) << static_cast<unsigned>(unit);
        }
    });
    for (; mesh.now() < 200s; mesh.run_for(1s)) {
        ASSERT_FALSE(mesh.status(east).pause) << mesh.status(east).summary;
    }
    mesh.run_for(10s);
    EXPECT_TRUE(mesh.status(east).cut_off);
    mesh.run_for(30s);
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(IpLinkStory, ANodeWithNoRadioIsNotGivenAVote) {
    Scenario scenario = with_a_lone_console(14);
    const NodeId server = node(15);
    scenario.nodes.push_back({server, Role::relay, {1e6, 0}});
    scenario.ip_links = {link(east, west), link(west, server)};
    add_fault(scenario, FaultKind::crash, {server}, -scenario.warmup, -20s);
    Mesh mesh{scenario};
    warm_up(mesh);
    const std::vector<NodeId> voters = mesh.status(west).voters;
    std::ranges::for_each(std::span{voters}.last(3), [&](NodeId voter) { mesh.crash(voter); });
    seconds_until(mesh, [&] {
        const NodeStatus status = mesh.status(west);
        return std::ranges::all_of(status.voters, [&](NodeId voter) { return mesh.host(voter).is_up(); });
    });
    EXPECT_THAT(mesh.status(west).voters, Not(Contains(server)));
}

TEST(IpLinkStory, ALopsidedLoopThatFlapsGainsNoTimeAndRaisesNoStorm) {
    Scenario scenario = two_valleys(9);
    scenario.ip_links = {link(east, west), link(node(3), node(4)), link(node(5), east), link(node(3), west)};
    for (std::size_t place = 0; place < scenario.ip_links.size(); ++place) {
        scenario.ip_links[place].delays = {10ms, 600ms};
        for (TrueTime at = 3s * (place + 1); at < 100s; at += 17s + 2s * place) {
            scenario.ip_links[place].outages.emplace_back(at, at + 2s + 2s * place);
        }
    }
    add_load(scenario, {west, east}, 2, 0s, 100s);
    const RunReport report = play(scenario, 130s);
    constexpr double kbit_s_max = 80;  // for each link, both ways
    EXPECT_LT(8e-3 * static_cast<double>(report.link_bytes.value()) / report.duration, 4 * kbit_s_max);

    Mesh mesh{scenario};
    warm_up(mesh);
    const Stamp first = mesh.status(west).mesh_time.value();
    mesh.run_for(130s);
    EXPECT_LT((mesh.status(west).mesh_time.value() - first) * stamp_tick, 130s + 500ms);
    expect_all_can_date(mesh, 4s);
}

TEST(IpLinkStory, AValleyThatLosesItsPowerAndTimeDatesTheOthersCommandsAgain) {
    Scenario scenario = two_valleys(9);
    scenario.ip_links = {link(node(4), node(3), 600ms)};
    std::vector<NodeId> eastern = nodes(1, 18);
    std::erase_if(eastern, [](NodeId one) { return static_cast<unsigned>(one) % 2 == 1; });
    add_fault(scenario, FaultKind::crash, eastern, 10s, 70s);
    add_load(scenario, {west}, 1, 0s, 90s);
    Mesh mesh{scenario};
    mesh.run_for(120s - mesh.now());
    ASSERT_TRUE(makes_progress(mesh));
    expect_all_can_date(mesh, 3s);
}

TEST(IpLinkStory, AUnitWhoseTimeLagsByItsLinkCallsItsEvidenceNoYoungerThanOthersDo) {
    Scenario scenario = with_a_lone_console(12);
    scenario.nodes[1].role = Role::relay;
    scenario.ip_links = {link(east, west, 600ms)};
    add_fault(scenario, FaultKind::crash, {east}, -scenario.warmup, -30s);
    Mesh mesh{scenario};
    warm_up(mesh);
    ASSERT_TRUE(makes_progress(mesh));
    mesh.run_for(5s);
    EXPECT_GE(mesh.status(east).evidence_age.value(), mesh.status(west).evidence_age.value());
}

// They keep one name for their clocks, which nothing holds together any more.
TEST(IpLinkStory, NoAgeReadsTooSmallHoursAfterASaddleHasDied) {
    Scenario scenario = field(bridge_between(3), 0);
    scenario.nodes[0].role = scenario.nodes[3].role = Role::console;
    scenario.ip_links = {link(node(1), node(4), 600ms)};
    add_fault(scenario, FaultKind::crash, {node(7)}, 10s);
    add_load(scenario, {node(1), node(4)}, 0.01, 0s, 3h);
    Mesh mesh{scenario};
    mesh.run_for(3h + 30s - mesh.now());
    ASSERT_EQ(mesh.delivered_count(node(6)), scenario.commands.size());

    // They may have drifted by what the round trip hides, and the bound must allow for that.
    const TrueTime given = mesh.now();
    mesh.submit(node(1), "now");
    seconds_until(mesh, [&] { return mesh.delivered_count(node(6)) > scenario.commands.size(); });
    const Duration age = freshness_at(mesh, node(6), scenario.commands.size() + 1).age_max.value();
    EXPECT_GT(age, mesh.now() - given + 1600ms);  // it is 1.2 s by radio
    EXPECT_LT(age, mesh.now() - given + 3s);
}

TEST(IpLinkStory, AnEmptyDiskRefills3000EntriesInTenSeconds) {
    Scenario scenario = with_a_lone_console(6);
    scenario.nodes[1].role = Role::relay;
    scenario.ip_links = {link(east, west)};
    add_load(scenario, {west}, 20, 0s, 150s);
    Mesh mesh{scenario};
    mesh.run_for(-mesh.now() + 150s);
    seconds_until(mesh, [&] { return mesh.delivered_count(east) >= 3000; });
    mesh.crash(east);
    mesh.act(ActionKind::wipe_disk, east);
    mesh.boot(east);
    EXPECT_LT(seconds_until(mesh, [&] { return mesh.delivered_count(east) >= 3000; }), 10);
}

// The spokes take the hub's checkpoint, so they claim the entries too, and the uplink is the newest stream.
TEST(IpLinkStory, AHubAsksItsUplinkThoughItsSlowSpokesAreNeverAllAtRest) {
    constexpr std::size_t valley = 15;
    constexpr std::size_t last = 22;
    constexpr LogIndex entries = 300;
    const NodeId hub = node(valley + 1);
    std::vector<Point> places = grid_of(valley);
    for (double far = far_away; places.size() < last; far += far_away) {
        places.push_back({far, 0});
    }
    Scenario scenario = field(places, 1);
    scenario.ip_links = {{hub, node(2), {40ms, 40ms}, 0ms, 64, {{0s, 200s}}}};
    for (std::size_t spoke = valley + 2; spoke <= last; ++spoke) {
        scenario.ip_links.push_back(link(node(spoke), hub, 500ms));
    }
    add_load(scenario, {west}, 5, 60s, 60s + entries * 1s / 4);
    Mesh mesh{scenario};
    mesh.run_for(-mesh.now() + 200s);
    ASSERT_GE(mesh.delivered_count(west), entries);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(hub).entries_missing > 0; }, 120s));
    mesh.crash(node(2));
    mesh.run_for(60s);
    ASSERT_GT(mesh.status(node(last)).entries_missing, 0);
    mesh.boot(node(2));
    EXPECT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(last)) >= entries; }, 180s));
}

TEST(IpLinkStory, ARevokedPeerIsShutOutAndNoOtherLinkGoesDown) {
    Scenario scenario = two_valleys(9);
    const NodeId stolen = node(19);
    const NodeId absent = node(20);
    scenario.nodes.push_back({stolen, Role::relay, {1e6, 0}});
    scenario.nodes.push_back({absent, Role::relay, {2e6, 0}});
    scenario.ip_links = {link(east, west, 600ms), link(stolen, west), link(west, absent)};
    add_fault(scenario, FaultKind::crash, {stolen, absent}, -scenario.warmup, -20s);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    mesh.run_for(10s - mesh.now());
    mesh.crash(absent);
    office.sign({.revoked = {stolen}});
    ASSERT_TRUE(office.hand_to(west));
    for (const TrueTime end = mesh.now() + 30s; mesh.now() < end; mesh.run_for(100ms)) {
        ASSERT_THAT(mesh.status(east).links, Not(IsEmpty()));
    }
    ASSERT_TRUE(office.has_taken_effect(east));
    const LogIndex last_read = mesh.delivered_count(stolen);

    mesh.boot(absent);
    std::vector<NodeId> rest = mesh.nodes();
    std::erase(rest, stolen);
    EXPECT_EQ(demand_progress(mesh, rest, 30s, {}), std::nullopt);
    EXPECT_EQ(mesh.delivered_count(stolen), last_read);
    EXPECT_THAT(mesh.status(stolen).links, IsEmpty());
    EXPECT_EQ(mesh.status(stolen).revocation.key, 0);
}

TEST(IpLinkStory, AMalformedPacketEndsOnlyItsOwnStream) {
    Scenario scenario = with_a_lone_console(6);
    scenario.ip_links = {link(east, west)};
    Mesh mesh{scenario};
    warm_up(mesh);
    const ip::StreamId other{1'000'000};
    mesh.call(west, [&](Node& at, Instant now) {
        at.on_stream_opened(now, other, {node(6), 0, at.mesh_keys().at(0)});
        at.on_packet(now, other, Bytes(40, 0xff));
        EXPECT_THAT(at.take_effects().streams.ended, ElementsAre(std::pair{other, ip::Ending::malformed}));
    });
    ASSERT_EQ(mesh.status(west).links.size(), 1);
    EXPECT_EQ(mesh.status(west).links.front().peer, east);
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(IpLinkStory, APeerLeftFromADrillIsShunned) {
    Scenario scenario = with_a_lone_console(8);
    scenario.nodes[1].role = Role::relay;
    scenario.ip_links = {link(east, west)};
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.submit(west, "drill");
    ASSERT_TRUE(makes_progress(mesh));
    const LogIndex of_the_drill = mesh.delivered_count(east);
    std::vector<NodeId> sound = mesh.nodes();
    std::erase(sound, east);
    std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.crash(one); });
    mesh.host(west).agreement() = {};
    for (const NodeId one : sound) {
        mesh.host(one).disk().folder = {.records = records_after({}, mesh.host(one).config())};
        mesh.boot(one);
    }
    for (const std::string_view text : {"fire", "more fire", "yet more"}) {
        mesh.submit(west, text);
    }
    seconds_until(mesh, [&] { return mesh.delivered_count(west) == 3; });

    mesh.boot(east);
    mesh.run_for(30s);
    EXPECT_THAT(mesh.status(west).transport.shunned, ElementsAre(east));
    EXPECT_EQ(mesh.delivered_count(east), of_the_drill);
    EXPECT_FALSE(mesh.status(west).halted);
    mesh.submit(west, "still fire");
    seconds_until(mesh, [&] { return mesh.delivered_count(node(8)) == 4; });
}

}  // namespace
}  // namespace emberline
