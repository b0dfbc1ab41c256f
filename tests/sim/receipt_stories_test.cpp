// More receipts than the air can carry, on a field large enough for them to circle.
#include "sim/stories.h"
#include "sim/swarm/draw.h"

namespace emberline {
namespace {

constexpr std::size_t size = 132;
constexpr std::size_t consoles = 12;

Scenario field_with_zone(std::size_t members) {
    std::vector<Point> places = grid_of(size);
    Random random{Seed{1}};
    shuffle(random, places);
    Scenario scenario = field(places, consoles);
    for (ScenarioNode& unit : std::span{scenario.nodes}.subspan(consoles, members)) {
        unit.label.zones = {"gates"};
    }
    return scenario;
}

bool are_all_confirmed(Mesh& mesh) {
    bool are_all = true;
    for (const NodeId console : nodes(1, consoles)) {
        mesh.call(console, [&](Node& at, Instant) {
            are_all =
                are_all && std::ranges::all_of(at.commands(1000), is_confirmed, &CommandReport::progress);
        });
    }
    return are_all;
}

SEEDED_STORY(ReceiptStory, AfterABurstOfCommandsToAllRelaysTheAirFallsQuiet) {
    Mesh mesh{field_with_zone(size - consoles), {.simulation = {.targets_report_done = true}}};
    warm_up(mesh);
    for (std::uint8_t number = 0; number < 30; ++number) {
        mesh.submit(node(1), {.payload = {number}, .zone = "gates"});
        mesh.run_for(1s);
    }
    figure("confirmed_s", seconds_until(mesh, [&] { return are_all_confirmed(mesh); }));
    // The mesh orders a message of its own after an idle minute, or to move a voter. Its collection takes
    // unicasts too, so the seconds around it are left out.
    std::vector<double> frames;
    std::vector<std::uint64_t> ordered;
    mesh.on_air = [&](const AirRecord& record) {
        frames.back() += record.purpose == Purpose::unicast ? 1 : 0;
    };
    for (int second = 0; second < 58; ++second) {
        frames.push_back(0);
        mesh.run_for(1s);
        ordered.push_back(mesh.host(node(1)).order().watermarks().commit_point.messages);
    }
    double quiet_frames = 0;
    int quiet_s = 0;
    for (std::size_t second = 30; second < 55 && quiet_s < 10; ++second) {
        if (ordered[second - 3] == ordered[second + 3]) {
            quiet_frames += frames[second];
            ++quiet_s;
        }
    }
    ASSERT_EQ(quiet_s, 10);
    figure("unicasts_in_10_s", quiet_frames);  // the idle bound of 0.1 a second
}

TEST(ReceiptStory, TheStateComesWithNoCensusWhetherItIsToldBeforeOrAfterTheOutcome) {
    Mesh mesh{field(grid_of(25), 2)};
    warm_up(mesh);
    const NodeId gate = node(25);
    LogIndex index = 0;
    for (const bool is_told_first : {true, false}) {
        for (const std::string state : {"closed", "the longest state that can be to"}) {
            mesh.submit(node(1), {.payload = {'c', static_cast<std::uint8_t>(++index)}, .targets = {gate}});
            ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == index; }, 20s));
            for (const bool tells_state : {is_told_first, !is_told_first}) {
                mesh.call(gate, [&](Node& at, Instant now) {
                    if (tells_state) {
                        at.report_state({.text = state});
                    } else {
                        EXPECT_TRUE(at.report_outcome(now, index, Outcome::done));
                    }
                });
                mesh.run_for(8s);
            }
            mesh.call(node(1), [&](Node& at, Instant now) {
                const UnitStatus row = at.unit(now, gate);
                EXPECT_EQ(row.state.text, state);
                EXPECT_LE(row.state_age.value(), 9s);
                EXPECT_EQ(row.last_command.value().receipt, ReceiptState::done);
            });
        }
    }
}

TEST(ReceiptStory, AConsoleThatWasOffHearsFromMoreMembersThanTheMeshKeepsReceiptsOf) {
    Scenario scenario = field(grid_of(300), 4);
    for (std::size_t place = 4; place < scenario.nodes.size(); ++place) {
        scenario.nodes[place].label = {node(place + 1), "", {"gates"}};
    }
    Mesh mesh{scenario};
    warm_up(mesh);
    const Mesh::Label close = mesh.submit(node(1), {.payload = {1}, .zone = "gates"});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(close).accepted_at.has_value(); }, 20s));
    mesh.crash(node(1));
    mesh.run_for(2min);
    mesh.boot(node(1));
    mesh.run_for(90s);
    mesh.call(node(1), [](Node& console, Instant) {
        const std::vector<Receipt> receipts = console.commands(1).at(0).progress.receipts;
        EXPECT_EQ(std::ranges::count(receipts, ReceiptState::delivered, &Receipt::state), 296);
    });
}

// Console 2 sends entry 1 to a gate, and is off while the log grows.
class ReceiptsAtThePresent : public testing::Test {
protected:
    ReceiptsAtThePresent() {
        warm_up(mesh);
        mesh.submit(node(2), {.payload = {1}, .targets = {gate}});
        mesh.run_for(20s);
        mesh.crash(node(2));
    }

    void grow_log(int entries) {
        for (int count = 0; count < entries; ++count) {
            mesh.submit(node(1), {.payload = Bytes(200, 1)});
            mesh.run_for(100ms);
        }
    }

    void return_at_the_present() {
        mesh.boot(node(2));
        ASSERT_TRUE(mesh.run_until(
            [&] {
                mesh.call(node(2), [](Node& late, Instant now) { std::ignore = late.start_at_present(now); });
                return mesh.status(node(2)).first_index > 1500;
            },
            60s));
    }

    void report_done() {
        mesh.call(gate, [](Node& at, Instant now) { ASSERT_TRUE(at.report_outcome(now, 1, Outcome::done)); });
    }

    ReceiptState receipt() {
        ReceiptState state{};
        mesh.call(node(2), [&](Node& console, Instant) {
            state = console.commands(1).at(0).progress.receipts.at(0).state;
        });
        return state;
    }

    const NodeId gate = node(9);
    Mesh mesh{field(grid_of(9), 2)};
};

TEST_F(ReceiptsAtThePresent, AConsoleHearsTheOutcomeOfAnEarlierCommand) {
    grow_log(1500);
    return_at_the_present();
    mesh.run_for(10s);
    report_done();
    mesh.run_for(10s);
    EXPECT_EQ(receipt(), ReceiptState::done);
}

TEST_F(ReceiptsAtThePresent, AConsoleHearsAnOutcomeThatIsReportedAtTheMomentOfItsStart) {
    grow_log(1500);
    return_at_the_present();
    report_done();
    mesh.run_for(5min);
    EXPECT_EQ(receipt(), ReceiptState::done);
}

TEST_F(ReceiptsAtThePresent, AConsoleHearsAnOutcomeThoughTheTargetsSheetEndsWithAnEntryThatItNeverHad) {
    grow_log(1400);
    mesh.submit(node(1), {.payload = {2}, .targets = {gate}});
    mesh.run_for(20s);
    report_done();
    grow_log(100);
    return_at_the_present();
    mesh.run_for(2min);
    EXPECT_EQ(receipt(), ReceiptState::done);
}

TEST(ReceiptStory, AReportThatHadNotLeftOutlastsDamageToItsTargetsRecords) {
    const NodeId gate = node(9);
    Mesh mesh{field(grid_of(9), 2)};
    warm_up(mesh);
    mesh.submit(node(1), {.payload = {1}, .targets = {gate}});
    mesh.run_for(20s);
    mesh.cut(FaultKind::partition, {gate});
    mesh.call(gate, [](Node& at, Instant now) { ASSERT_TRUE(at.report_outcome(now, 1, Outcome::done)); });
    mesh.run_for(5s);
    mesh.crash(gate);
    mesh.host(gate).disk().folder.damaged = true;
    mesh.boot(gate);
    mesh.run_for(5s);
    mesh.crash(gate);
    mesh.heal();
    mesh.boot(gate);
    mesh.run_for(1min);
    mesh.call(node(1),
              [](Node& console, Instant) { EXPECT_TRUE(is_confirmed(console.commands(1).at(0).progress)); });
}

SEEDED_STORY(ReceiptStory, TheReceiptsOfAZoneLeaveTheAirToTwentyCommandsASecond) {
    constexpr std::size_t count = 1000;
    Mesh mesh{field_with_zone(40), {.simulation = {.targets_report_done = true}}};
    warm_up(mesh);
    for (std::size_t number = 0; number < count; ++number) {
        Submission command{.payload = Bytes(200, static_cast<std::uint8_t>(number))};
        command.payload[0] = static_cast<std::uint8_t>(number >> 8U);
        if (number % 20 == 0) {
            command.payload.resize(130);
            command.zone = "gates";
        }
        mesh.submit(node(1 + number % 11), std::move(command));
        mesh.run_for(50ms);
    }
    figure("last_delivery_s", seconds_until(mesh, [&] { return mesh.delivered_count(node(size)) == count; }));
}

}  // namespace
}  // namespace emberline
