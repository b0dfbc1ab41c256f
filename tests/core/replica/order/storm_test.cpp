// Seeded storms of faults, with safety checked throughout, and then a calm in which progress is demanded.
#include "core/replica/order/mesh.h"
#include "core/replica/order/seeds.h"

namespace emberline::order_test {
namespace {

Shape draw_shape(Random random) {
    constexpr std::array<std::size_t, 12> sizes{1, 2, 3, 3, 3, 3, 4, 5, 5, 7, 10, 12};
    const std::size_t nodes = sizes[random.below(sizes.size())];
    const std::size_t voter_indexes = std::min(nodes, voters_max);
    return {.nodes = nodes,
            .consoles = 1 + random.below(std::min<std::size_t>(nodes, 4)),
            .founders = random.chance(0.85) ? voter_indexes : 1 + random.below(voter_indexes)};
}

class Storm {
public:
    explicit Storm(std::uint64_t seed)
        : shape_(draw_shape(Random{Seed{~seed}})), mesh_(shape_, Seed{seed}), random_(mesh_.random()) {
        const std::size_t spare = shape_.founders - (shape_.founders / 2 + 1);
        const std::uint64_t budget = random_.below(8);
        may_roll_back_ = budget < 5;
        may_stop_for_good_ = budget == 7;
        stale_max_ =
            may_roll_back_ ? std::min<std::size_t>(shape_.founders == voters_max ? 3 : 2, spare) : spare;
        backups_.resize(shape_.nodes);
        for (std::size_t node = 0; node < shape_.nodes; ++node) {
            backups_[node].push_back(mesh_[node].disk);
        }
    }

    void run() {
        if (random_.chance(0.85)) {
            expect(mesh_.run_until_admitted(), "founding failed");
        }
        for (std::uint64_t spell = 2 + random_.below(8); spell > 0; --spell) {
            blow();
            if (random_.chance(0.15)) {
                turn_coats();
            } else if (random_.chance(0.15)) {
                lull();
            }
        }
        if (!may_stop_for_good_) {
            calm();
        }
    }

    [[nodiscard]] const auto& events() { return mesh_.witness().events(); }

private:
    double pick(std::initializer_list<double> values) { return values.begin()[random_.below(values.size())]; }

    bool may_go_stale(std::size_t node) {
        if (may_stop_for_good_ || stale_.size() < stale_max_) {
            stale_.insert(node);
        }
        return stale_.contains(node);
    }

    void crash(std::size_t node) {
        mesh_.crash(node);
        if (node >= shape_.nodes || !random_.chance(0.4) || !may_go_stale(node)) {
            return;
        }
        const bool rolls_back = may_roll_back_ && random_.chance(0.7);
        backups_[node].push_back(mesh_[node].disk);
        mesh_[node].disk = rolls_back ? backups_[node][random_.below(backups_[node].size())] : Disk{};
        mesh_.witness().count(rolls_back ? "rollbacks" : "wipes");
    }

    void strike(std::size_t node) {
        if (random_.chance(0.1)) {
            mesh_.witness().count("field-wide power cuts");
            for (std::size_t other = 0; other < mesh_.size(); ++other) {
                crash(other);
            }
        } else if (random_.chance(0.1) && mesh_.size() == shape_.nodes && may_roll_back_ &&
                   may_go_stale(node)) {
            // A copy of a running console's disk may repeat its queue, so its twin gets an empty one.
            mesh_.add_twin(node, node < shape_.consoles ? Disk{} : mesh_[node].disk);
            mesh_.witness().count("twins");
        } else {
            crash(node);
        }
    }

    void use_console(std::size_t node, double rate) {
        if (mesh_[node].config.role != Role::console) {
            return;
        }
        if (random_.chance(rate)) {
            mesh_.submit(node);
        }
        if (random_.chance(0.02)) {
            mesh_.order(node).sign_off();
        } else if (random_.chance(0.1)) {
            mesh_.order(node).sign_on();
        }
    }

    void gossip(std::size_t node, const Uptake& uptake) {
        Host& host = *mesh_[node].host;
        for (std::uint64_t times = random_.below(4); times > 0; --times) {
            Unit& other = mesh_[random_.below(mesh_.size())];
            if (other.host && other.side == mesh_[node].side) {
                host.hear(mesh_.now(), other.host->packet(), uptake);
            }
        }
        if (random_.chance(0.1)) {
            recorded_.push_back(host.packet());
            host.hear(mesh_.now(), recorded_[random_.below(recorded_.size())], uptake);
        }
    }

    void split(std::uint64_t sides) {
        for (std::size_t node = 0; node < mesh_.size(); ++node) {
            mesh_[node].side = static_cast<int>(random_.below(sides));
        }
    }

    // One spell of weather: nodes act one at a time, in any order, and time leaps between them.
    void blow(bool faults = true) {
        const Uptake uptake{pick({1, 0.7, 0.3}), pick({1, 0.6, 0.2, 0.05}), pick({1, 0.8, 0.5, 0.25}),
                            pick({0, 0.05, 0.5}), pick({1, 0.3, 0})};
        const auto nodes = static_cast<double>(mesh_.size());
        const double fault_rate = faults ? pick({0, 0.01, 0.05, 0.2}) / nodes : 0;
        const double split_rate = faults ? pick({0, 0.05, 0.3}) / nodes : 0;
        const double submit_rate = pick({0.02, 0.1, 0.4});
        const Duration step_max{static_cast<Duration::rep>(pick({2e5, 1e6, 4e6, 16e6}) / nodes)};
        for (std::uint64_t step = (5 + random_.below(40)) * mesh_.size(); step > 0; --step) {
            const std::size_t node = random_.below(mesh_.size());
            mesh_.pass(random_.between({}, step_max));
            if (random_.chance(split_rate)) {
                split(1 + random_.below(3));
            }
            if (!mesh_[node].host) {
                if (random_.chance(0.4)) {
                    mesh_.boot(node);
                }
            } else if (random_.chance(fault_rate)) {
                strike(node);
            } else {
                use_console(node, submit_rate);
                act(node, uptake);
            }
        }
    }

    void act(std::size_t node, const Uptake& uptake) {
        Host& host = *mesh_[node].host;
        gossip(node, uptake);
        // Mesh time is only a hint: here it is sometimes absent, and sometimes ahead.
        const Stamp mesh_time =
            random_.chance(0.3) ? 0 : mesh_.mesh_time() + static_cast<Stamp>(random_.below(3));
        host.order().set_clock_step(node % 2 == 0 ? 8 : 1);
        host.work(mesh_.now(), mesh_time);
        if (random_.chance(0.75)) {
            host.finish_write(mesh_.now());
        }
        if (node < shape_.nodes && random_.chance(0.05)) {
            backups_[node].push_back(mesh_[node].disk);
        }
    }

    // Long enough for timers to notice a lost voter, and cut short at any point of its replacement.
    void lull() {
        split(1);
        for (std::size_t node = 0; node < mesh_.size(); ++node) {
            if (!mesh_[node].host) {
                mesh_.boot(node);
            }
        }
        mesh_.run_for(random_.between(0s, 8s));
        crash(random_.below(mesh_.size()));
        for (std::uint64_t seconds = random_.below(50); seconds > 0; --seconds) {
            if (const std::size_t console = random_.below(shape_.consoles); mesh_[console].host) {
                use_console(console, 0.7);
            }
            mesh_.run_for(1s);
        }
    }

    // The hardest case for quorums: a bare majority works alone, then some of it forgets and changes sides.
    void turn_coats() {
        std::vector<Disk> before(shape_.nodes);
        split(2);
        const std::vector<NodeId> voter_indexes = mesh_.witness().newest_view().voter_indexes;
        const std::uint64_t offset = random_.below(voter_indexes.size());
        for (std::size_t voter_index = 0; voter_index < voter_indexes.size(); ++voter_index) {
            mesh_[static_cast<std::size_t>(voter_indexes[voter_index]) - 1].side =
                (voter_index + offset) % voter_indexes.size() <= voter_indexes.size() / 2 ? 1 : 0;
        }
        for (std::size_t node = 0; node < shape_.nodes; ++node) {
            before[node] = mesh_[node].disk;
        }
        blow(false);
        for (std::size_t node = 0; node < shape_.nodes; ++node) {
            if (mesh_[node].side == 1 && random_.chance(0.85) && may_go_stale(node)) {
                mesh_.crash(node);
                mesh_[node].disk = may_roll_back_ && random_.chance(0.8) ? before[node] : Disk{};
                mesh_[node].side = 0;
                mesh_.witness().count("turncoats");
            }
        }
        blow(false);
    }

    void calm() {
        if (mesh_.size() > shape_.nodes) {
            mesh_.remove_twin();
        }
        split(1);
        for (std::size_t node = 0; node < shape_.nodes; ++node) {
            if (!mesh_[node].host) {
                mesh_.boot(node);
            }
            mesh_.order(node).sign_on();
        }
        // Seven voters or more can do without one, even after a power cut.
        if (const std::size_t odd = random_.below(shape_.nodes); shape_.founders >= 7 && may_roll_back_) {
            mesh_[odd].deaf = random_.chance(0.4);
            if (random_.chance(0.3)) {
                mesh_.crash(odd);
            }
        }
        std::vector<Serial> wanted;
        for (std::size_t console = 0; console < shape_.consoles; ++console) {
            if (mesh_[console].host && !mesh_[console].deaf) {
                wanted.push_back(mesh_.submit(console));
            }
        }
        const Witness& witness = mesh_.witness();
        const auto is_done = [&](Serial command) {
            return (witness.is_accepted(command) && witness.is_logged(command)) ||
                   witness.is_lost_to_twin(command);
        };
        expect(mesh_.run_until(180s,
                               [&] { return std::ranges::all_of(wanted, is_done) && mesh_.is_caught_up(); }),
               "the order stalled for good");
        expect(wanted.empty() || witness.has_logged_all_accepted(), "an accepted command was lost");
        expect(mesh_.run_until(60s, [&] { return gossip_stores_agree(); }), "the bulletins never agreed");
    }

    bool gossip_stores_agree() {
        std::set<std::uint64_t> digests;
        for (std::size_t node = 0; node < shape_.nodes; ++node) {
            if (mesh_[node].host && !mesh_[node].deaf) {
                digests.insert(mesh_[node].host->gossip_store().digest());
            }
        }
        return digests.size() <= 1;
    }

    Shape shape_;
    Mesh mesh_;
    Random& random_;
    bool may_roll_back_ = false;
    bool may_stop_for_good_ = false;  // any disk may be wiped, so only safety is promised
    std::size_t stale_max_ = 0;
    std::set<std::size_t> stale_;
    std::vector<std::vector<Disk>> backups_;
    std::vector<Packet> recorded_;
};

TEST(OrderStorm, EveryPromiseHoldsAndTheOrderResumes) {
    play_seeds<Storm>(
        1000, {"twins", "turncoats", "commands in doubt", "voters replaced", "commands stamped again"});
}

}  // namespace
}  // namespace emberline::order_test
