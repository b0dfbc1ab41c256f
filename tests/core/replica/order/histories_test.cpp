#include "core/replica/order/histories.h"

#include <gtest/gtest.h>

#include "core/replica/order/codec.h"

namespace emberline::ordering {
namespace {

constexpr LogPosition short_log{5, 55};

// View 7 has two sources. An order to go on keeps the first through stamp 900, and the second through 400.
class Histories : public testing::Test {
protected:
    Histories() { go_on(200'000, {900, 400}); }

    void go_on(ViewNumber number, std::vector<Stamp> ends = {}) {
        View next = theirs.committed_state.view;
        next.number = number;
        next.ends = std::move(ends);
        record_resumption(next, theirs.committed_state.view, {number, number});
        theirs.committed_state.view = next;
    }

    bool is_followed() const { return leads_to(theirs, ours, short_log); }

    CommittedState ours{.view = {.number = 7, .sources = {{}, {}}, .voters = {{NodeId{1}}}},
                        .commit_point = {.source_indexes = {{.last_command = 500}, {.last_command = 400}}}};
    Checkpoint theirs{ours};
};

TEST_F(Histories, AShorterLogOfTheEndedViewFollowsOnlyIfEachOfItsCommandsWasKept) {
    EXPECT_TRUE(is_followed());
    ours.commit_point.source_indexes[1].last_command = 401;
    EXPECT_FALSE(is_followed());
}

TEST_F(Histories, FewerThanOneInAThousandPairsOfRivalOrdersPassForOneHistory) {
    std::vector<ViewNumber> numbers;
    for (Stamp length = 0; length < 1000; ++length) {
        numbers.push_back(number_after(ours.view, {.length = length, .goes_on = true}));
    }
    std::size_t pairs = 0;
    std::size_t mistaken = 0;
    for (std::size_t one = 0; one < numbers.size(); ++one) {
        for (std::size_t other = 0; other < one; ++other, ++pairs) {
            mistaken += are_of_two_histories(numbers[one], numbers[other]) ? 0 : 1;
        }
    }
    EXPECT_LT(1000 * mistaken, pairs);
}

TEST_F(Histories, TheNumbersLastForTwoHundredOrders) {
    View view = ours.view;
    for (Stamp order = 0; order < 200; ++order) {
        const ViewNumber next = number_after(view, {.length = order, .goes_on = true});
        ASSERT_TRUE(is_left_behind(view.number, next)) << order;
        view.number = next;
    }
}

TEST_F(Histories, AnEarlierViewFollowsAndALaterOneOnlyWithTheSameLog) {
    ours.view.number = 6;
    EXPECT_TRUE(is_followed());
    ours.view.number = 8;
    EXPECT_FALSE(is_followed());
    EXPECT_TRUE(leads_to(theirs, ours, {200'000, 200'000}));
}

TEST_F(Histories, FurtherOrdersChangeNeitherAnswerUntilTheFirstIsForgotten) {
    for (ViewNumber orders = 2; orders <= resumptions_max; ++orders) {
        go_on(orders * 200'000);
        theirs.committed_state.view = decode<View>(encode(theirs.committed_state.view)).value();
        ours.view.number = 8;
        EXPECT_FALSE(is_followed());
        ours.view.number = 7;
        EXPECT_TRUE(is_followed());
    }
    go_on(5'000'000);
    EXPECT_FALSE(is_followed());
}

TEST_F(Histories, ASideThatWentOnByAnOrderOfItsOwnDoesNotFollow) {
    go_on(900'000);
    const View ended = ours.view;
    ours.view.number = 150'000;
    record_resumption(ours.view, ended, short_log);
    EXPECT_FALSE(is_followed());
}

}  // namespace
}  // namespace emberline::ordering
