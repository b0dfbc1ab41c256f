// Consoles that look at another's command learn its outcomes, and leave the air to the commands.
#include <fmt/format.h>

#include "sim/stories.h"

namespace emberline {
namespace {

constexpr std::size_t consoles = 12;

// A zone has carried out console 1's "open", and then a "close", so that no census tells of the first.
class Watchers {
public:
    explicit Watchers(std::size_t size, std::size_t zone_size) : mesh{zoned_field(size, zone_size)} {
        mesh.on_entry = [this](NodeId reader, const Entry& entry) {
            if (entry.zone && std::ranges::count(entry.targets, reader) > 0) {
                unreported_.emplace_back(reader, entry.index);
            }
            if (reader == node(2) && entry.zone && !open_) {
                open_ = entry;
            }
        };
        mesh.on_air = [this](const AirRecord&) { ++frames; };
        warm_up(mesh);
        for (const std::string_view text : {"open", "close"}) {
            mesh.submit(node(1), {.payload = {text.begin(), text.end()},
                                  .expiry = std::nullopt,
                                  .zone = "gates",
                                  .topic = "gate"});
            for (int second = 0; second < 30; ++second) {
                mesh.run_for(1s);
                for (const auto& owed : std::exchange(unreported_, {})) {
                    mesh.call(owed.first, [&](Node& at, Instant now) {
                        std::ignore = at.report_outcome(now, owed.second, Outcome::done);
                    });
                }
            }
        }
        members_ = nodes(consoles + 1, consoles + zone_size);
        frames = 0;
    }

    // Each of the others looks once, as a page does. Gives the outcomes that they lack.
    std::size_t look() {
        std::size_t lacking = 0;
        for (const NodeId console : nodes(2, consoles)) {
            mesh.call(console, [&](Node& at, Instant now) {
                std::vector<Receipt> open;
                for (const NodeId unit : members_) {
                    if (const ReceiptState state = at.fate_of(open_.value(), unit).receipt;
                        state != ReceiptState::done) {
                        open.push_back({unit, state});
                    }
                }
                at.want_outcomes(now, open_.value(), open);
                lacking += open.size();
            });
        }
        mesh.run_for(2s);
        return lacking;
    }

    Mesh mesh;
    std::size_t frames = 0;

private:
    static Scenario zoned_field(std::size_t size, std::size_t zone_size) {
        Scenario scenario = field(grid_of(size), consoles);
        for (std::size_t place = consoles; place < consoles + zone_size; ++place) {
            scenario.nodes[place].label = {node(place + 1), "", {"gates"}};
        }
        return scenario;
    }

    std::vector<NodeId> members_;
    std::vector<std::pair<NodeId, LogIndex>> unreported_;
    std::optional<Entry> open_;
};

struct Cost {
    double seconds = 0;
    double frames_per_node = 0;
    double slowest_command_s = 0;
};

// Console 1 gives a command every 6 s meanwhile.
Cost watch_until_known(std::size_t size, std::size_t zone_size) {
    Watchers watchers{size, zone_size};
    Mesh& mesh = watchers.mesh;
    const TrueTime began = mesh.now();
    std::vector<Mesh::Label> commands;
    EXPECT_EQ(watchers.look(), (consoles - 1) * zone_size);
    for (int turn = 0; watchers.look() > 0 && mesh.now() < began + 15min; ++turn) {
        if (turn % 3 == 0) {
            commands.push_back(mesh.submit(node(1), fmt::format("command {}", turn)));
        }
    }
    Cost cost{std::chrono::duration<double>{mesh.now() - began}.count(),
              static_cast<double>(watchers.frames) / static_cast<double>(size)};
    EXPECT_EQ(watchers.look(), 0);
    mesh.run_for(10s);
    for (const Mesh::Label label : commands) {
        const Mesh::Submitted& command = mesh.submitted().at(label);
        const std::chrono::duration<double> took = command.accepted_at.value_or(mesh.now()) - command.at;
        cost.slowest_command_s = std::max(cost.slowest_command_s, took.count());
    }
    fmt::print("{} s, {:.0f} frames a node, and {:.1f} s for the slowest command\n", cost.seconds,
               cost.frames_per_node, cost.slowest_command_s);
    return cost;
}

TEST(WatcherStory, AFewOutcomesComeWithoutWaitingForACensus) {
    EXPECT_LT(watch_until_known(36, 4).seconds, 30);
}

TEST(WatcherStory, ElevenConsolesShareOneAnswerFromEachUnit) {
    const Cost cost = watch_until_known(64, 52);
    EXPECT_LT(cost.frames_per_node, 2 * 52);  // a flood takes about a frame a node
    EXPECT_LT(cost.slowest_command_s, 5);
}

TEST(WatcherStory, UnitsThatAreGoneAreAskedForEverMoreRarely) {
    Watchers watchers{36, 4};
    watchers.mesh.crash(node(consoles + 1));
    const auto frames_in = [&](Duration time) {
        watchers.frames = 0;
        for (const TrueTime end = watchers.mesh.now() + time; watchers.mesh.now() < end;) {
            watchers.look();
        }
        return watchers.frames;
    };
    const std::size_t first = frames_in(10min);
    frames_in(10min);
    const std::size_t last = frames_in(10min);
    EXPECT_LT(last, first);
    EXPECT_EQ(watchers.look(), consoles - 1);
}

}  // namespace
}  // namespace emberline
