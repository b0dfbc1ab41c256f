// Power cuts in which every relay's card loses its last seconds. The consoles' disks are sound.
#include <gtest/gtest.h>

#include "core/replica/order/mesh.h"
#include "core/replica/order/seeds.h"
#include "core/replica/view/records.h"

namespace emberline::order_test {
namespace {

class LostSeconds {
public:
    explicit LostSeconds(std::uint64_t seed, bool consoles_leap = false)
        : shape_(draw_shape(Random{Seed{~seed}})),
          mesh_(shape_, Seed{seed}),
          random_(mesh_.random()),
          consoles_leap_(consoles_leap) {}

    void run() {
        expect(mesh_.run_until_admitted(), "founding failed");
        mesh_.run_for(5s);
        for (std::uint64_t cuts = 1 + random_.below(3); cuts > 0; --cuts) {
            work_until_the_cut();
            cut_power();
            recover();
        }
    }

    [[nodiscard]] const auto& events() { return mesh_.witness().events(); }

private:
    static constexpr std::size_t ticks_lost_max = 20;

    static Shape draw_shape(Random random) {
        const std::size_t consoles = 1 + random.below(4);
        const std::size_t founders = std::array<std::size_t, 4>{1, 3, 5, 9}[random.below(4)];
        return {.nodes = consoles + 9 + random.below(2), .consoles = consoles, .founders = founders};
    }

    void use_console(std::size_t console, double rate) {
        Unit& unit = mesh_[console];
        if (!unit.host) {
            if (random_.chance(0.03)) {
                mesh_.boot(console);
            }
        } else if (random_.chance(0.01)) {
            mesh_.crash(console);
        } else if (random_.chance(0.01)) {
            unit.side = 1 - unit.side;
        } else if (random_.chance(0.01)) {
            mesh_.order(console).sign_off();
        } else if (random_.chance(0.1)) {
            mesh_.order(console).sign_on();
        } else if (random_.chance(rate)) {
            mesh_.submit(console);
        }
    }

    // Consoles hear poorly, so that the relays deliver what no console has in its log.
    void work_until_the_cut() {
        past_.clear();
        const double rate = random_.fraction();
        for (std::size_t console = 0; console < shape_.consoles; ++console) {
            const double chance = random_.chance(0.5) ? 1 : 0.1;
            mesh_[console].uptake = {.watermarks = chance, .notices = chance, .checkpoint = 0.01};
            if (consoles_leap_) {
                mesh_[console].uptake.messages = chance * chance;
                mesh_[console].uptake.checkpoint = 0.05;
                mesh_[console].uptake.entries = 0.01;
            }
        }
        const ViewNumber view = mesh_.witness().newest_view().number;
        const bool soon_after_a_view = random_.chance(0.5);
        for (std::uint64_t ticks = 5 + random_.below(100); ticks > 0; --ticks) {
            std::vector<Disk>& disks = past_.emplace_front();
            for (std::size_t node = 0; node < shape_.nodes; ++node) {
                disks.push_back(mesh_[node].disk);
            }
            past_.resize(std::min(past_.size(), ticks_lost_max));
            for (std::size_t console = 0; console < shape_.consoles; ++console) {
                use_console(console, rate);
            }
            mesh_.tick();
            if (soon_after_a_view && mesh_.witness().newest_view().number > view) {
                ticks = std::min<std::uint64_t>(ticks, 1 + random_.below(15));
            }
        }
    }

    ViewNumber view_known_to(std::size_t node) {
        if (mesh_[node].host) {
            return mesh_.order(node).membership().number;
        }
        const ordering::Saved saved = ordering::read_records(mesh_[node].disk.records, mesh_[node].config);
        return saved.committed_state.view.number + (saved.decision ? 1 : 0);
    }

    void cut_power() {
        const bool consoles_have_batteries = random_.chance(0.3);
        const std::size_t ticks_lost = random_.below(past_.size());
        const bool lose_alike = random_.chance(0.7);
        ViewNumber known = 0;
        for (std::size_t node = 0; node < shape_.nodes; ++node) {
            Unit& unit = mesh_[node];
            unit.side = 0;
            unit.uptake = {};
            if (node >= shape_.consoles || !consoles_have_batteries) {
                mesh_.crash(node);
            }
            if (node >= shape_.consoles) {
                unit.disk = past_[lose_alike ? ticks_lost : random_.below(past_.size())][node];
            }
            known = std::max(known, view_known_to(node));
        }
        mesh_.witness().forget_views_after(known);
        mesh_.run_for(1s);
    }

    void recover() {
        std::vector<Serial> wanted;
        for (std::size_t node = 0; node < shape_.nodes; ++node) {
            if (!mesh_[node].host) {
                mesh_.boot(node);
            }
            if (node < shape_.consoles) {
                mesh_.order(node).sign_on();
                wanted.push_back(mesh_.submit(node));
            }
        }
        const auto is_logged = [&](Serial command) { return mesh_.witness().is_logged(command); };
        expect(mesh_.run_until(
                   120s, [&] { return std::ranges::all_of(wanted, is_logged) && mesh_.is_caught_up(); }),
               "the order stalled for good");
        expect(mesh_.witness().has_logged_all_accepted(), "an accepted command was lost");
        for (std::size_t node = 0; node < shape_.nodes; ++node) {
            expect(mesh_.status(node).alarms.empty(), "a node raised an alarm");
        }
        mesh_.run_for(5s);
    }

    Shape shape_;
    Mesh mesh_;
    Random& random_;
    bool consoles_leap_;
    std::deque<std::vector<Disk>> past_;  // the latest first
};

TEST(OrderLostSeconds, TestimonyRestoresAllThatWasAcceptedOrDelivered) {
    play_seeds<LostSeconds>(300, {"views that every disk forgot"});
}

struct LostSecondsAfterLeaps : LostSeconds {
    explicit LostSecondsAfterLeaps(std::uint64_t seed) : LostSeconds(seed, true) {}
};

TEST(OrderLostSeconds, SalvageRestoresWhatTheConsolesHadLeaptOver) {
    play_seeds<LostSecondsAfterLeaps>(300, {"gaps rebuilt"});
}

std::vector<Disk> disks_of(Mesh& mesh) {
    std::vector<Disk> disks;
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        disks.push_back(mesh[node].disk);
    }
    return disks;
}

// The one console has a command accepted. Then the power fails, and it is the last to come back.
void expect_no_loss_when_relays_go_back_to(Mesh& mesh, const std::vector<Disk>& old_disks) {
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(0), 20s));
    for (std::size_t node = 0; node < mesh.size(); ++node) {
        mesh.crash(node);
    }
    for (std::size_t relay = 1; relay < mesh.size(); ++relay) {
        mesh[relay].disk = old_disks[relay];
        mesh.boot(relay);
    }
    mesh.run_for(8s);
    mesh.boot(0);
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(0), 60s));
    EXPECT_TRUE(mesh.witness().has_logged_all_accepted());
}

TEST(OrderLostSeconds, VotersWithNoSourceWaitForTheConsoleThatAForgottenViewAdmitted) {
    Mesh mesh{{.nodes = 10, .consoles = 1}, Seed{1}};
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.order(0).sign_off();
    mesh.run_for(20s);
    const std::vector<Disk> old_disks = disks_of(mesh);
    mesh.order(0).sign_on();
    expect_no_loss_when_relays_go_back_to(mesh, old_disks);
}

TEST(OrderLostSeconds, FoundersWaitForTheConsoleThatRemembersAnEarlierFounding) {
    Mesh mesh{{.nodes = 10, .consoles = 1}, Seed{1}};
    mesh.tick();
    mesh.tick();
    const std::vector<Disk> unfounded = disks_of(mesh);
    ASSERT_EQ(mesh.witness().newest_view().number, 0U);
    ASSERT_TRUE(mesh.run_until_admitted());
    expect_no_loss_when_relays_go_back_to(mesh, unfounded);
}

}  // namespace
}  // namespace emberline::order_test
