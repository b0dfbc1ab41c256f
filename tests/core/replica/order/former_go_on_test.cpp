// Up to disk format 5, an order to go on left its marks in ordering's records.
#include <gtest/gtest.h>

#include "core/replica/view/codec.h"
#include "core/replica/view/records.h"

namespace emberline::ordering {
namespace {

static_assert(goes_on_mark == 34);
constexpr std::uint32_t view_name = 77;
constexpr ViewNumber leapt_view = 250'007;
constexpr Member voter{NodeId{3}, BootId{9}};

// A view that an order made, and the decision of a second order, whose cut had not been reached.
Bytes views_of_format_5() {
    const Tally start{500, 4};
    BitWriter out;
    out.bits(view_name, 32);
    code_all(out, leapt_view, start);
    out.number(goes_on_mark);
    out.number(1);
    code_all(out, ViewNumber{0}, ViewNumber{6}, leapt_view, std::vector<Stamp>{480, 500}, LogIndex{4});
    out.bits(0xfeed, hash_bits);
    out.number(0);  // sources
    out.number(3);  // sources that changed
    code_all(out, std::vector{voter}, CommitPoint{.tally = start});

    out.flag(true);
    out.bits(view_name, 32);
    code_all(out, Stamp{10});
    out.number(goes_on_mark);
    out.number(0);  // counts
    code_all(out, Change{}, std::vector<LastCommand>{}, LogIndex{0});
    out.bits(0, hash_bits);
    return std::move(out).take();
}

TEST(OrderRecords, AViewThatAnEarlierReleasesOrderMadeOpensWithItsNumber) {
    const Saved saved = read_records({{"order/views", views_of_format_5()}}, {.founders = {{voter.node}}});
    EXPECT_EQ(saved.committed_state.view.number, leapt_view);
    EXPECT_EQ(saved.committed_state.view.name, view_name);
    EXPECT_EQ(saved.committed_state.view.voters, std::vector{voter});
    EXPECT_FALSE(saved.decision);
}

}  // namespace
}  // namespace emberline::ordering
