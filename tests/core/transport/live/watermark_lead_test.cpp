#include "core/transport/live/watermark_lead.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

constexpr Stamp newest_message = 1000;

Watermarks with_commit_point(Stamp through) {
    return {.stable = through, .holding = {through, 0}, .commit_point = {through, 0}};
}

Report report_of(Stamp through) {
    return {.commit_point = {through, 0}, .holding = {through, 0}};
}

WatermarkLead settled_at(Stamp through) {
    WatermarkLead lead;
    for (int frame = 0; frame < 30; ++frame) {
        lead.hear(report_of(through), {});
    }
    return lead;
}

TEST(WatermarkLead, ALongerLeapIsWorthMore) {
    const WatermarkLead lead = settled_at(500);
    EXPECT_NEAR(lead.value(with_commit_point(500), newest_message), 0, 0.01);
    EXPECT_GT(lead.value(with_commit_point(515), newest_message),
              2 * lead.value(with_commit_point(505), newest_message));
}

TEST(WatermarkLead, NewsLosesValueAsOthersPassItOn) {
    WatermarkLead lead = settled_at(500);
    lead.hear(report_of(520), {});
    const float fresh = lead.value(with_commit_point(520), newest_message);
    lead.hear(report_of(520), {});
    lead.hear(report_of(520), {});
    EXPECT_GT(fresh, 1);
    EXPECT_LT(lead.value(with_commit_point(520), newest_message), fresh / 2);
}

TEST(WatermarkLead, WatermarksPastTheNewestMessageAreNoNews) {
    EXPECT_EQ(settled_at(newest_message + 5).value(with_commit_point(2 * newest_message), newest_message), 0);
}

TEST(WatermarkLead, AtANeckTheLastLeapOfALoadIsRepeatedAFewTimesHoweverFarItOvershoots) {
    WatermarkLead lead = settled_at(newest_message - 5);
    constexpr Stamp last = newest_message + 60;
    int frames = 0;
    for (; frames < 100 && lead.value(with_commit_point(last), newest_message, true) > 0; ++frames) {
        lead.expect_mine_heard(report_of(last), {});
    }
    EXPECT_GE(frames, 3);
    EXPECT_LE(frames, 6);
}

}  // namespace
}  // namespace emberline
