// A long refill books most of the air around it, and must silence nobody.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId console = node(1);
constexpr LogIndex history = 2600;  // about a minute's refill

class LongLog {
public:
    explicit LongLog(const std::vector<Point>& places) : mesh(field_for(places)) {
        warm_up(mesh);
        mesh.run_for(history * 50ms);
        EXPECT_TRUE(mesh.run_until([&] { return mesh.delivered_count(console) == history; }, 120s));
        EXPECT_TRUE(makes_progress(mesh));
    }

    NodeId last_without_a_vote() {
        const std::vector<NodeId> voters = mesh.status(console).voters;
        return *std::ranges::find_if(mesh.nodes().rbegin(), mesh.nodes().rend(),
                                     [&](NodeId id) { return std::ranges::count(voters, id) == 0; });
    }

    void swap(NodeId id) {
        mesh.crash(id);
        mesh.act(ActionKind::wipe_disk, id);
        mesh.boot(id);
    }

    [[nodiscard]] bool is_refilling(NodeId id) { return mesh.delivered_count(id) < history; }

    void command_all() { mesh.submit(console, {.payload = {1}, .zone = "all"}); }

    // The nodes with a whole log whose receipt for a new command does not come in time.
    std::vector<NodeId> silent_for(Duration limit) {
        std::vector<NodeId> silent = mesh.nodes();
        std::erase_if(silent, [&](NodeId id) { return id == console || is_refilling(id); });
        command_all();
        mesh.run_for(limit);
        mesh.call(console, [&](Node& at, Instant) {
            for (const std::vector reports = at.commands(1);
                 const Receipt& one : reports.at(0).progress.receipts) {
                std::erase(silent, one.state == ReceiptState::delivered ? one.target : no_node);
            }
        });
        return silent;
    }

    Mesh mesh;

private:
    static Scenario field_for(const std::vector<Point>& places) {
        Scenario scenario = field(places, 2);
        for (std::size_t place = 1; place < places.size(); ++place) {
            scenario.nodes[place].label = {node(place + 1), "", {"all"}};
        }
        add_load(scenario, nodes(1, 2), 20, 0s, history * 50ms);
        return scenario;
    }
};

SEEDED_STORY(BookingStory, EveryNeighbourOfASwappedRelayAnswersWhileItRefills) {
    LongLog yard{yard_of(12)};
    const NodeId relay = yard.last_without_a_vote();
    yard.swap(relay);
    yard.mesh.run_for(10s);
    figure("silent_after_15_s", static_cast<double>(yard.silent_for(15s).size()));
    EXPECT_TRUE(yard.is_refilling(relay));
}

SEEDED_STORY(BookingStory, TheOrderResumesAfterAPowerCutWhileASwappedRelayRefills) {
    LongLog yard{yard_of(12)};
    const NodeId relay = yard.last_without_a_vote();
    for (const NodeId id : yard.mesh.nodes()) {
        yard.mesh.crash(id);
    }
    yard.mesh.act(ActionKind::wipe_disk, relay);
    for (const NodeId id : yard.mesh.nodes()) {
        yard.mesh.boot(id);
    }
    const Mesh::Label close = yard.mesh.submit(console, "close");
    figure("accepted_s",
           seconds_until(yard.mesh, [&] { return yard.mesh.submitted().at(close).accepted_at.has_value(); }));
    EXPECT_TRUE(yard.is_refilling(relay));
}

// Over many hops a receipt may be lost, so this one listens to the air.
SEEDED_STORY(BookingStory, EveryNodeOfARibbonGetsToSpeakWhileAConsoleAndARelayRefill) {
    LongLog ribbon{ribbon_of(24)};
    const NodeId relay = ribbon.last_without_a_vote();
    ribbon.swap(node(2));
    ribbon.swap(relay);
    ribbon.mesh.run_for(10s);
    std::set<Station> mute;
    for (const NodeId id : ribbon.mesh.nodes()) {
        mute.insert(ribbon.mesh.station_of(id));
    }
    ribbon.mesh.on_air = [&](const AirRecord& record) {
        // These two also go in the slots of others.
        if (record.purpose != Purpose::hello && record.purpose != Purpose::request) {
            mute.erase(record.sender);
        }
    };
    mute.erase(ribbon.mesh.station_of(node(2)));
    mute.erase(ribbon.mesh.station_of(relay));
    ribbon.command_all();
    ribbon.mesh.run_for(15s);
    figure("mute_after_15_s", static_cast<double>(mute.size()));
    EXPECT_TRUE(ribbon.is_refilling(node(2)) && ribbon.is_refilling(relay));
}

SEEDED_STORY(OpenBug, EveryNodeOfARibbonAnswersWhileAConsoleAndARelayRefill) {
    LongLog ribbon{ribbon_of(24)};
    const NodeId relay = ribbon.last_without_a_vote();
    ribbon.swap(node(2));
    ribbon.swap(relay);
    ribbon.mesh.run_for(10s);
    figure("silent_after_25_s", static_cast<double>(ribbon.silent_for(25s).size()));
}

}  // namespace
}  // namespace emberline
