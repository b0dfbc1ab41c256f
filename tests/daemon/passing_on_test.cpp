#include "daemon/api/passing_on.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class PassingOn : public testing::Test {
public:
    std::vector<CommandReport> newest_first;
    Instant now = Instant{} + 10s;

    CommandReport& give(std::vector<NodeId> targets, CommandState state = CommandState::queued) {
        return *newest_first.insert(newest_first.begin(),
                                    {.submission = {.retry_key = "00000000-0000-4000-a000-000000000000",
                                                    .targets = std::move(targets),
                                                    .first_try = true,
                                                    .topic = "gate"},
                                     .progress = {.ticket = newest_first.size(), .state = state},
                                     .submitted = Instant{}});
    }
    [[nodiscard]] std::vector<bool> which_go() const {
        std::vector<bool> go(newest_first.size());
        for (const Passage& passage : plan_passing(newest_first, now, {})) {
            go.at(passage.ticket) = passage.stays_because.empty();
        }
        return go;
    }
};

constexpr NodeId gate{7};
constexpr NodeId siren{8};

TEST_F(PassingOn, UrgentCommandsGoFirstAndNoneWaitsForAnother) {
    give({gate}).submitted.reset();
    give({gate}, CommandState::pending);
    give({gate}).submission.urgent = true;
    give({});
    give({siren}).submission.urgent = true;
    EXPECT_THAT(which_go(), ElementsAre(false, true, true, true, true));
    std::vector<Ticket> order;
    std::ranges::transform(plan_passing(newest_first, now, {}), std::back_inserter(order), &Passage::ticket);
    EXPECT_THAT(order, ElementsAre(2, 4, 0, 1, 3));
}

TEST_F(PassingOn, NoCommandGoesWithoutTheUrgentOneThatUndoesIt) {
    give({gate}, CommandState::pending);
    give({gate}).submission.topic = "light";
    give({siren});
    Submission& close = give({gate}).submission;
    close.urgent = true;
    close.expiry = 10s;
    give({gate});
    EXPECT_THAT(which_go(), ElementsAre(false, true, true, false, true));
}

TEST_F(PassingOn, NorWithoutARoutineOneThatUndoesIt) {
    give({gate}).submission.urgent = true;
    give({gate}).submission.retry_key = "own";
    EXPECT_THAT(which_go(), ElementsAre(false, false));
}

TEST_F(PassingOn, NorWithoutOneThatCameFirstAndWasGivenLater) {
    give({gate}).submission.retry_key = "own";
    give({gate, siren}).submission.waited = 5s;
    Submission& oldest = give({siren}).submission;
    oldest.waited = oldest.least_wait = 8s;
    give({gate});
    EXPECT_THAT(which_go(), ElementsAre(false, false, false, true));
}

TEST_F(PassingOn, NorWithoutOneToAZoneThatItsTargetMayJoin) {
    give({gate});
    Submission& close = give({siren}).submission;
    close.zone = "north";
    close.retry_key = "own";
    EXPECT_THAT(which_go(), ElementsAre(false, false));
}

TEST_F(PassingOn, ACloseGoesWhateverStays) {
    give({gate}).submission.payload = {'c', 'l', 'o', 's', 'e'};
    give({gate}).submission.payload = {'o', 'p', 'e', 'n'};
    Submission& later = give({siren}).submission;
    later.zone = "road";
    later.retry_key.clear();
    EXPECT_THAT(which_go(), ElementsAre(true, false, false));
}

TEST_F(PassingOn, AHandOffAndACommandThatCouldCountTwiceStay) {
    give({gate}).submission.retry_key = "own";
    Submission& take = give({siren}).submission;
    take.payload = {'t', 'a', 'k', 'e'};
    take.subject = "sector";
    EXPECT_THAT(which_go(), ElementsAre(false, false));
}

TEST_F(PassingOn, BothWaitsAreInRealTimeAndCountTheWayHere) {
    Submission& submission = give({gate}).submission;
    submission.waited = 3s;
    submission.least_wait = 2s;
    const Passage passage = plan_passing(newest_first, now, Pace{{.slowdown = 2}}).at(0);
    EXPECT_EQ(passage.waited, 23s);
    EXPECT_EQ(passage.least_wait, 22s);
}

}  // namespace
}  // namespace emberline
