#include "sim/swarm/copied_field.h"

#include <fmt/core.h>

#include "core/base/require.h"
#include "sim/layouts.h"
#include "sim/progress.h"
#include "sim/swarm/draw.h"

// The odds and ranges here are a test's workload, not design constants.
namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr NodeId sound_console{1};
constexpr NodeId stray_console{2};
constexpr TrueTime meeting = 30min;
constexpr Duration recovery_limit = 180s;

struct Sides {
    Scenario scenario;
    std::vector<NodeId> sound{sound_console};
    std::vector<NodeId> strays{stray_console};
    bool meet_by_radio = true;
};

// Each side has a yard, so it stays connected without the other.
Sides draw_sides(Random& random, std::uint64_t seed) {
    const std::vector<Point> own = yard_of(draw_count(random, 9, 13));
    const std::vector<Point> other = yard_of(draw_count(random, 1, 6), {0.7 * random.fraction(), 0.01});
    Sides sides;
    std::vector<Point> places{own.front(), other.front()};
    for (const auto& [yard, side] : {std::pair{&own, &sides.sound}, std::pair{&other, &sides.strays}}) {
        for (const Point place : std::span{*yard}.subspan(1)) {
            places.push_back(place);
            side->push_back(static_cast<NodeId>(places.size()));
        }
    }
    sides.scenario = field_of(places, 2);
    sides.scenario.seed = seed;
    if (random.chance(0.5)) {
        sides.meet_by_radio = random.chance(0.5);
        sides.scenario.ip_links.push_back({.dialler = draw_one(random, sides.sound),
                                           .listener = draw_one(random, sides.strays),
                                           .delays = {20ms, 20ms},
                                           .kbit_s = 1000,
                                           .outages = {{0s, meeting}}});
    }
    return sides;
}

class CopiedField {
public:
    CopiedField(std::uint64_t seed, const TrialOptions& options, TrialResult& result)
        : options_(options),
          result_(result),
          random_(Seed{seed}),
          sides_(draw_sides(random_, seed)),
          mesh_(sides_.scenario, {{.transport = options.transport}}) {
        mesh_.on_air = [this](const AirRecord& record) {
            result_.fingerprint += digest_of(record.frame);
            if (are_cards_back_) {
                std::ranges::for_each(sides_.sound, [&](NodeId node) { follow_view(node); });
                std::ranges::for_each(sides_.strays, [&](NodeId node) { follow_view(node); });
            }
        };
    }

    void run() {
        copy_cards();
        hold_drill();
        put_cards_back();
        level_views();
        mesh_.run_for(meeting - mesh_.now());
        mend_cuts();
        for (std::size_t left = draw_count(random_, 2, 10); left > 0; --left) {
            strike();
            load_both_sides();
        }
        const TrueTime healed = mesh_.now();
        result_.failure = demand_progress(mesh_, sides_.sound, recovery_limit);
        result_.failure = result_.failure ? result_.failure : find_halted();
        tell("at the end", mesh_.nodes());
        result_.recovery = mesh_.now() - healed;
        result_.simulated = mesh_.now();
        result_.delivered = real_.log().size();
    }

private:
    void tell(std::string_view what, const std::vector<NodeId>& nodes) {
        for (const NodeId node : options_.trace ? nodes : std::vector<NodeId>{}) {
            const NodeStatus status = mesh_.status(node);
            options_.trace(fmt::format("{:.1f} s, {}: node {} has view {} and tip {}. {}",
                                       to_seconds(mesh_.now()), what, static_cast<unsigned>(node),
                                       status.view, status.tip.index, status.summary));
        }
    }

    // A stray with no entry of its own may rejoin. The real checker compares hashes, which cover its past.
    void follow_view(NodeId node) {
        SimulatedHost& host = mesh_.host(node);
        if (!host.is_up()) {
            return;
        }
        const Membership& view = host.order().membership();
        const bool is_real = &host.agreement() == &real_;
        const auto first = is_real_view_.try_emplace({view.number, view.lineage.view, view.start}, is_real);
        if (is_real || !first.first->second) {
            return;
        }
        require(mesh_.delivered_count(node) <= shared_entries_,
                "no stray with a drill's entry joins the mesh");
        host.answer_to(real_);
        for (const auto& [label, command] : mesh_.submitted()) {
            if (command.console == node && !command.refusal && !command.accepted_at) {
                real_.submitted(node, command.digest, command.at);
            }
        }
    }

    void mend_cuts() {
        mesh_.heal();
        if (!sides_.meet_by_radio) {
            mesh_.cut(FaultKind::partition, sides_.strays);
        }
    }

    void switch_off(const std::vector<NodeId>& nodes) {
        std::ranges::for_each(nodes, [&](NodeId node) { mesh_.crash(node); });
    }

    void switch_on(const std::vector<NodeId>& nodes) {
        std::ranges::for_each(nodes, [&](NodeId node) { mesh_.boot(node); });
    }

    void submit(NodeId console) {
        mesh_.submit(console, fmt::format("{:x<{}}", random_.next(), draw_count(random_, 20, 200)));
    }

    void send_to(const std::vector<NodeId>& nodes, NodeId console) {
        const std::size_t count = random_.chance(0.3) ? 0 : draw_count(random_, 1, 60);
        const LogIndex goal = mesh_.host(console).agreement().final_count() + count;
        for (std::size_t sent = 0; sent < count; ++sent) {
            submit(console);
        }
        const auto has_all = [&](NodeId node) {
            return mesh_.delivered_count(node) >= goal && mesh_.status(node).caught_up;
        };
        if (!mesh_.run_until([&] { return std::ranges::all_of(nodes, has_all); }, recovery_limit)) {
            tell("stuck", nodes);
            throw std::runtime_error("a field with one history has not delivered its commands");
        }
    }

    // The rest take the seats of units that leave slowly, and enough of them then have a working order.
    void withdraw(const std::vector<NodeId>& nodes, NodeId console, Duration gap) {
        for (const NodeId node : nodes) {
            mesh_.crash(node);
            submit(console);
            mesh_.run_for(gap);
        }
    }

    void copy_cards() {
        mesh_.run_for(60s);
        withdraw(sides_.strays, sound_console, 45s);
        send_to(sides_.sound, sound_console);
        mesh_.run_for(10s);
        switch_off(sides_.sound);
        real_ = mesh_.host(sound_console).agreement();
        shared_entries_ = real_.final_count();
        for (const NodeId node : sides_.sound) {
            cards_[node] = mesh_.host(node).disk().folder;
        }
    }

    void hold_drill() {
        switch_on(mesh_.nodes());
        send_to(mesh_.nodes(), stray_console);
        withdraw(sides_.sound, stray_console, random_.chance(0.6) ? 45s : 0s);
    }

    void put_cards_back() {
        mesh_.cut(FaultKind::partition, sides_.strays);
        for (const NodeId node : sides_.sound) {
            mesh_.host(node).disk().folder = cards_.at(node);
            mesh_.host(node).answer_to(real_);
        }
        are_cards_back_ = true;
        switch_on(sides_.sound);
        send_to(sides_.sound, sound_console);
    }

    // Equal numbers are the hardest to tell apart.
    void level_views() {
        const ViewNumber theirs = mesh_.status(stray_console).view;
        const ViewNumber goal = random_.chance(0.4) ? theirs : draw_count(random_, 0, theirs + 2);
        while (mesh_.status(sound_console).view < goal && mesh_.now() < meeting - 60s) {
            mesh_.crash(sound_console);
            mesh_.boot(sound_console);
            mesh_.run_for(15s);
        }
        tell("apart", mesh_.nodes());
    }

    // An empty unit is free to join whichever order it sees working.
    [[nodiscard]] bool can_wipe(NodeId node) {
        const auto is_stray = [&](NodeId one) { return std::ranges::count(sides_.strays, one) > 0; };
        const std::vector<NodeId> theirs = mesh_.status(stray_console).voters;
        return !has_wiped_ && node != sound_console && !is_stray(node) &&
               2 * std::ranges::count_if(theirs, is_stray) <= std::ssize(theirs);
    }

    void strike() {
        const NodeId node = draw_one(random_, mesh_.nodes());
        if (random_.chance(0.4)) {
            mesh_.cut(FaultKind::partition, {node});
            load_both_sides();
            mesh_.run_for(random_.chance(0.5) ? 6min : draw_span(random_, 1s, 60s));
            mend_cuts();
            tell("back from a cut", {node});
            return;
        }
        const bool wipes = can_wipe(node) && random_.chance(0.5);
        const std::vector<NodeId> victims = wipes || random_.chance(0.8) ? std::vector{node} : mesh_.nodes();
        switch_off(victims);
        if (wipes) {
            has_wiped_ = true;
            mesh_.act(ActionKind::wipe_disk, node);
        }
        mesh_.run_for(draw_span(random_, 100ms, 60s));
        switch_on(victims);
        tell(wipes ? "wiped" : "restarted", victims);
    }

    void load_both_sides() {
        const Duration gap = draw_span(random_, 150ms, 3s);
        for (std::size_t left = draw_count(random_, 0, 30); left > 0; --left) {
            submit(sound_console);
            submit(stray_console);
            mesh_.run_for(gap);
        }
    }

    [[nodiscard]] std::optional<std::string> find_halted() {
        for (const NodeId node : sides_.sound) {
            if (mesh_.status(node).halted) {
                return fmt::format("node {} is sound, and has halted", static_cast<unsigned>(node));
            }
        }
        return std::nullopt;
    }

    const TrialOptions& options_;
    TrialResult& result_;
    Random random_;
    const Sides sides_;
    Agreement real_;  // the simulation's own goes on with the drill
    Mesh mesh_;
    std::map<NodeId, SimulatedFolder> cards_;
    std::map<std::tuple<ViewNumber, std::uint16_t, Stamp>, bool> is_real_view_;  // by who was first in it
    LogIndex shared_entries_ = 0;
    bool are_cards_back_ = false;
    bool has_wiped_ = false;
};

}  // namespace

void run_copied_field(std::uint64_t seed, const TrialOptions& options, TrialResult& result) {
    CopiedField{seed, options, result}.run();
}

}  // namespace emberline
