// Light load and receipts, on whole nodes over a lossy radio.
#include "scenario/provisioning.h"
#include "sim/stories.h"

namespace emberline {
namespace {

struct Counted {
    explicit Counted(const Scenario& scenario) : mesh{scenario} {
        mesh.on_air = [this](const AirRecord& record) { ++frames[record.purpose]; };
        warm_up(mesh);
    }

    // Commands from console 1 to each target in turn. Returns how many are confirmed `limit` after the last.
    std::size_t confirmed(
        const std::vector<NodeId>& targets, Duration limit, const std::function<void()>& meanwhile = [] {}) {
        std::vector<Mesh::Label> labels;
        for (const NodeId target : targets) {
            labels.push_back(mesh.submit(node(1), Submission{.payload = Bytes(20, 1), .targets = {target}}));
            mesh.run_for(500ms);
        }
        meanwhile();
        mesh.run_for(limit);
        return static_cast<std::size_t>(std::ranges::count_if(labels, [&](Mesh::Label label) {
            const Ticket ticket = mesh.submitted().at(label).progress.ticket;
            ReceiptState state{};
            mesh.call(node(1), [&](Node& console, Instant) {
                state = console.command(ticket).value().progress.receipts.at(0).state;
            });
            return state != ReceiptState::unknown;
        }));
    }

    Mesh mesh;
    std::map<Purpose, std::size_t> frames;
};

SEEDED_STORY(CollectionStory, AMinuteOfThreeCommandsASecondKeepsTheCostAndTakesUnderFiveSeconds) {
    Scenario scenario = field(grid_of(400), 6);
    scenario.warmup = 2min;
    add_load(scenario, nodes(1, 6), 3, 0s, 60s);
    const RunReport report = play(scenario, 70s);
    figure("cost", report.cost.value());
    figure("everywhere_p99_s", report.everywhere.p99);
}

SEEDED_STORY(CollectionStory, AnUrgentCommandDoesNotWaitForCompany) {
    Scenario scenario = field(grid_of(225), 4);
    scenario.warmup = 2min;
    add_load(scenario, nodes(1, 4), 1, 0s, 60s);
    for (std::size_t at = 25; at < scenario.commands.size(); at += 7) {
        scenario.commands[at].urgent = true;
    }
    const RunReport report = play(scenario, 70s);
    figure("urgent_p99_s", report.urgent.p99);
    figure("urgent_less_usual_p99_s", report.urgent.p99 - report.everywhere.p99);
}

SEEDED_STORY(CollectionStory, ReceiptsCauseNoFloodAtLightLoadOrAtTenCommandsASecond) {
    for (const double rate : {1, 10}) {
        Scenario scenario = field(grid_of(100), 4);
        add_load(scenario, nodes(2, 4), rate, 0s, 60s);
        Counted counted{scenario};
        counted.mesh.run_for(20s);
        counted.frames.clear();
        const std::vector<NodeId> targets = nodes(61, 100);
        figure("unconfirmed_after_10_s",
               static_cast<double>(targets.size() - counted.confirmed(targets, 10s)));
        figure("notice_frames", static_cast<double>(counted.frames[Purpose::notice]));
    }
}

TEST(CollectionStory, AReceiptThatFindsItsConsoleDeafIsAskedForLater) {
    Counted counted{field(grid_of(36), 2)};
    Mesh& mesh = counted.mesh;
    const NodeId gate = node(36);
    mesh.crash(gate);
    EXPECT_EQ(counted.confirmed({gate}, 3min,
                                [&] {
                                    mesh.run_for(5s);
                                    mesh.cut(FaultKind::jam, {node(1)});
                                    mesh.boot(gate);
                                    mesh.run_for(12s);
                                    mesh.heal();
                                }),
              1U);
}

}  // namespace
}  // namespace emberline
