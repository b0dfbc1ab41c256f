// Every way, within small bounds, in which an order to go on against a majority can be cut short. The model:
// once the voters that it calls gone are together again, they commit again.
#include <gtest/gtest.h>

#include "core/replica/order/mesh.h"

namespace emberline::order_test {
namespace {

constexpr std::size_t console = 0;
constexpr std::size_t stand_in = 2;  // relay 1 only hears all that the survivors say
constexpr std::size_t first_voter = 3;

// What the voters that are called gone do meanwhile. The console is with them, unless it is beside the order.
enum class Gone : std::uint8_t { off, idle, working, off_with_console_beside, idle_with_console_beside };
// What comes just before the survivors die.
enum class Last : std::uint8_t { nothing, restart, second_order, heal };

class Story {
public:
    Story(std::size_t voters_left, Gone plight) {
        EXPECT_TRUE(mesh_.run_until_accepted(mesh_.submit(console), 60s));
        mesh_.run_for(10s);
        for (std::size_t voter = first_voter; voter < mesh_.size(); ++voter) {
            (voter < first_voter + voters_left ? survivors_ : gone_).push_back(voter);
        }
        survivors_.resize(std::max<std::size_t>(voters_left, 1), stand_in);
        mesh_[console].side = plight < Gone::off_with_console_beside ? 1 : 0;
        for (const std::size_t voter : gone_) {
            mesh_[voter].side = 1;
            if (plight == Gone::off || plight == Gone::off_with_console_beside) {
                mesh_.crash(voter);
            }
        }
        EXPECT_TRUE(plight != Gone::working || mesh_.run_until_accepted(mesh_.submit(console), 10s));
        give_order();
    }

    void run_for(Duration time) { mesh_.run_for(time); }

    void cut_short(Last last) {
        if (last == Last::restart) {
            mesh_.boot(survivors_.front());
            mesh_.boot(console);
        } else if (last == Last::second_order) {
            give_order();
        } else if (last == Last::heal) {
            heal();
        }
        mesh_.run_for(last == Last::nothing ? 0s : 2s);
        std::ranges::for_each(survivors_, [this](std::size_t node) { mesh_.crash(node); });
        mesh_.run_for(12s);
        heal();
        mesh_.run_for(5s);
    }

    [[nodiscard]] bool commits_in_old_history() {
        return mesh_.run_until_accepted(mesh_.submit(console), 3min);
    }

private:
    void give_order() {
        std::vector<NodeId> gone;
        std::ranges::transform(gone_, std::back_inserter(gone), Mesh::id);
        mesh_.order_to_go_on(survivors_.front(), gone);
    }

    void heal() {
        mesh_[console].side = 0;
        for (const std::size_t voter : gone_) {
            mesh_[voter].side = 0;
            if (!mesh_[voter].host) {
                mesh_.boot(voter);
            }
        }
    }

    Mesh mesh_{{.consoles = 1}, Seed{1}};
    std::vector<std::size_t> survivors_;
    std::vector<std::size_t> gone_;
};

class InterruptedGoOn : public testing::TestWithParam<std::pair<std::size_t, Gone>> {};

// Seven voters that have all restarted are no quorum, so with two survivors or more the others stay on.
INSTANTIATE_TEST_SUITE_P(
    OrderModel, InterruptedGoOn, testing::ValuesIn([] {
        std::vector<std::pair<std::size_t, Gone>> cases;
        for (const std::size_t left : {0, 1, 2, 4}) {
            for (const Gone gone : {Gone::idle, Gone::working, Gone::idle_with_console_beside}) {
                cases.emplace_back(left, gone);
            }
            if (left < 2) {
                cases.emplace_back(left, Gone::off);
                cases.emplace_back(left, Gone::off_with_console_beside);
            }
        }
        return cases;
    }()));

TEST_P(InterruptedGoOn, LeavesNoTraceIfNoHistoryBegins) {
    for (const Last last : {Last::nothing, Last::restart, Last::second_order, Last::heal}) {
        for (const Duration life : {1s, 4s, 10s, 25s, 55s, 70s}) {
            Story story{GetParam().first, GetParam().second};
            story.run_for(life);
            story.cut_short(last);
            EXPECT_TRUE(story.commits_in_old_history())
                << "ending " << static_cast<int>(last) << " after " << life / 1s << " s";
        }
    }
}

}  // namespace
}  // namespace emberline::order_test
