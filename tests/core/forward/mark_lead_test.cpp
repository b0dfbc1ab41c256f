#include "core/forward/mark_lead.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

constexpr Stamp newest_parcel = 1000;

Marks with_frontier(Stamp through) {
    return {.stable = through, .holding = {through, 0}, .frontier = {through, 0}};
}

Report report_of(Stamp through) {
    return {.frontier = {through, 0}, .holding = {through, 0}};
}

MarkLead settled_at(Stamp through) {
    MarkLead lead;
    for (int frame = 0; frame < 30; ++frame) {
        lead.hear(report_of(through), {});
    }
    return lead;
}

TEST(MarkLead, ALongerLeapIsWorthMore) {
    const MarkLead lead = settled_at(500);
    EXPECT_NEAR(lead.value(with_frontier(500), newest_parcel), 0, 0.01);
    EXPECT_GT(lead.value(with_frontier(515), newest_parcel),
              2 * lead.value(with_frontier(505), newest_parcel));
}

TEST(MarkLead, NewsLosesValueAsOthersPassItOn) {
    MarkLead lead = settled_at(500);
    lead.hear(report_of(520), {});
    const float fresh = lead.value(with_frontier(520), newest_parcel);
    lead.hear(report_of(520), {});
    lead.hear(report_of(520), {});
    EXPECT_GT(fresh, 1);
    EXPECT_LT(lead.value(with_frontier(520), newest_parcel), fresh / 2);
}

TEST(MarkLead, MarksPastTheNewestParcelAreNoNews) {
    EXPECT_EQ(settled_at(newest_parcel + 5).value(with_frontier(2 * newest_parcel), newest_parcel), 0);
}

}  // namespace
}  // namespace emberline
