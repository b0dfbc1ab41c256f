#include <gtest/gtest.h>

#include "core/replica/order/histories.h"

namespace emberline::ordering {
namespace {

TEST(DeadEnd, AHistoryThatLoggedCommandsBetweenTwoOrdersToGoOnIsNone) {
    const View founded{.number = 1};
    View first{.number = 2 * go_on_view_step};
    record_resumption(first, founded, {3, 3});
    EXPECT_TRUE(is_unused(first, {3, 3}));
    EXPECT_FALSE(is_unused(first, {4, 4}));

    View second = first;
    second.number *= 2;
    record_resumption(second, first, {4, 4});
    EXPECT_FALSE(is_unused(second, {4, 4}));
}

}  // namespace
}  // namespace emberline::ordering
