#include "daemon/api/passing_on.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class PassingOn : public testing::Test {
public:
    std::vector<CommandReport> newest_first;
    std::vector<RetryTag> marks;
    PassingContext context{.now = Instant{} + 10s, .offer = [this](Ticket) { return marks; }};

    CommandReport& give(std::vector<NodeId> targets, CommandState state = CommandState::queued) {
        return *newest_first.insert(newest_first.begin(),
                                    {.submission = {.retry_key = "00000000-0000-4000-a000-000000000000",
                                                    .targets = std::move(targets),
                                                    .first_try = true},
                                     .progress = {.state = state},
                                     .submitted = Instant{}});
    }
    [[nodiscard]] std::vector<bool> which_go() const {
        std::vector<bool> go;
        for (const Passage& passage : plan_passing(newest_first, context)) {
            go.push_back(passage.stays_because.empty());
        }
        return go;
    }
};

constexpr NodeId gate{7};
constexpr NodeId siren{8};

TEST_F(PassingOn, AStampedCommandStaysEvenIfTheUrgentOneBehindItHasExpired) {
    give({gate}, CommandState::pending);
    give({gate}, CommandState::expired).submission.urgent = true;
    context.is_dropped = true;
    EXPECT_THAT(which_go(), ElementsAre(false));
}

TEST_F(PassingOn, AStampHoldsLaterCommandsBackUntilTheVotersHaveDroppedItsConsole) {
    give({gate}, CommandState::pending);
    give({siren}, CommandState::pending).submission.expiry = 10s;
    give({gate}).submission.urgent = true;
    give({siren});
    EXPECT_THAT(which_go(), ElementsAre(false, false, false, false));
    context.is_dropped = true;
    EXPECT_THAT(which_go(), ElementsAre(false, false, true, true));
}

TEST_F(PassingOn, AZonesSoundHoldsBackNoCommandForItsGates) {
    give({gate}).submission.addressees = {gate};
    Submission& sound = give({gate, siren}).submission;
    sound.urgent = true;
    sound.addressees = {siren};
    sound.bystanders = {gate};
    give({gate});
    EXPECT_THAT(which_go(), ElementsAre(true, true, true));
    newest_first.back().submission.retry_key = "own";
    EXPECT_THAT(which_go(), ElementsAre(false, true, false));
}

TEST_F(PassingOn, NothingPassesAnUrgentOpenUnlessTheUrgentCloseGoesToo) {
    Submission& open = give({gate}).submission;
    open.urgent = open.ends_protection = true;
    give({gate}).submission.urgent = true;
    give({gate});
    EXPECT_THAT(which_go(), ElementsAre(false, true, true));
    newest_first.at(1).progress.state = CommandState::expired;
    EXPECT_THAT(which_go(), ElementsAre(false, false));
}

TEST_F(PassingOn, ALeftoverStaysAndNoBroadcastPassesItOrIsPassed) {
    give({gate}).submitted.reset();
    give({siren});
    give({});
    give({siren});
    EXPECT_THAT(which_go(), ElementsAre(false, true, false, false));
}

TEST_F(PassingOn, AHandOffAndACommandWithTooManyMarksStay) {
    give({gate}).submission.urgent = true;
    Submission& take = give({siren}).submission;
    take.payload = {'t', 'a', 'k', 'e'};
    take.subject = "sector-3";
    marks.resize(passed_marks_max + 1);
    EXPECT_THAT(which_go(), ElementsAre(false, false));
}

TEST_F(PassingOn, TheWaitIsInRealTimeAndCountsTheWayHere) {
    give({gate}).submission.waited = 3s;
    context.pace = Pace{{.slowdown = 2}};
    EXPECT_EQ(plan_passing(newest_first, context).at(0).waited, 23s);
}

}  // namespace
}  // namespace emberline
