#include "core/transport/plan/planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>

#include "core/base/random.h"
#include "core/transport/mac/slot_spread.h"
#include "core/transport/plan/plan_codec.h"
#include "core/transport/plan/planning_host.h"

namespace emberline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr float cycle_s = std::chrono::duration<float>{cycle_slots * stamp_tick}.count();
constexpr float slot_rate = usual_delivery / cycle_s;  // of one clean slot

// Node 1 is the console.
struct Site {
    explicit Site(int count) {
        for (int id = 1; id <= count; ++id) {
            nodes.push_back({.id = static_cast<NodeId>(id), .is_console = id == 1});
        }
    }
    void link(int one, int other, float signal_db = 30) {
        nodes.at(one - 1).links.push_back({static_cast<NodeId>(other), signal_db});
    }
    void camp(int first, int last, float signal_db = 30) {
        for (int one = first; one <= last; ++one) {
            for (int other = first; other < one; ++other) {
                link(one, other, signal_db);
            }
        }
    }

    std::vector<SurveyedNode> nodes;
};

// About twelve neighbours each, with shadowing.
Site scattered(int count, double exponent, Seed seed) {
    Random random{seed};
    const double side = std::sqrt(count * M_PI / 12);
    Site site{count};
    std::vector<std::pair<double, double>> places;
    for (int one = 1; one <= count; ++one) {
        const double east = side * random.fraction();
        const auto [x, y] = places.emplace_back(east, side * random.fraction());
        for (int other = 1; other < one; ++other) {
            const double distance = std::hypot(x - places[other - 1].first, y - places[other - 1].second);
            const double signal_db =
                6 - 10 * exponent * std::log10(distance) + 12 * (random.fraction() - 0.5);
            if (signal_db >= 6) {
                site.link(one, other, static_cast<float>(signal_db));
            }
        }
    }
    return site;
}

TEST(ScheduleRating, AChainCarriesWhatItsWorstHopDoes) {
    Site site{3};
    site.link(1, 2);
    site.link(2, 3);
    const Rating rating = rate_schedule(model_field(site.nodes), std::array<SlotSet, 3>{0b0111, 0b11000, 0});
    EXPECT_NEAR(rating.rate, 2 * slot_rate, 0.01);
    EXPECT_THAT(rating.behind, ElementsAre(NodeId{3}));
}

TEST(ScheduleRating, EqualFramesCollideAndAMuchStrongerOneSurvives) {
    for (const auto& [signal_db, slots] : {std::pair{30.F, 0}, {40.F, 1}}) {
        Site site{4};
        site.link(1, 2);
        site.link(1, 3);
        site.link(2, 4, signal_db);
        site.link(3, 4);
        const Rating rating = rate_schedule(model_field(site.nodes), std::array<SlotSet, 4>{0xF0, 1, 1, 0});
        EXPECT_NEAR(rating.rate, static_cast<float>(slots) * slot_rate, 0.01);
    }
}

TEST(ScheduleRating, FindsAPocketWhoseMembersAllHearPlenty) {
    Site site{5};
    site.link(1, 2);
    site.link(2, 3);
    site.link(2, 4);
    site.camp(3, 5);
    const Rating rating = rate_schedule(model_field(site.nodes),
                                        std::array<SlotSet, 5>{0xFF, 0x100, 0xF000, 0xF0000, 0xF00000});
    EXPECT_THAT(rating.behind, ElementsAre(NodeId{3}, NodeId{4}, NodeId{5}));
    EXPECT_NEAR(rating.rate, (1 - 0.3F * 0.3F) / cycle_s, 0.01);
}

TEST(Planner, TwoHopsShareTheCycleEvenly) {
    Site site{3};
    site.link(1, 2);
    site.link(2, 3);
    EXPECT_GE(plan_slots(model_field(site.nodes)).rating.rate, 13.9F * slot_rate);  // 16 with no reports
}

TEST(Planner, TheOnlyWayBetweenTwoCampsGetsTheSlots) {
    Site site{21};
    site.camp(1, 10);
    site.camp(12, 21);
    site.link(10, 11);
    site.link(11, 12);
    const SlotPlan plan = plan_slots(model_field(site.nodes));
    EXPECT_GE(std::popcount(plan.slots[10]), 7);
    EXPECT_GE(plan.rating.rate, 6.9F * slot_rate);
}

TEST(Planner, DeclinesAFieldOfWeakLinksButNotOneUnderAHill) {
    EXPECT_THAT(plan_field(scattered(150, 3.5, Seed{1}).nodes).plan.slots, IsEmpty());
    Site site{8};
    site.camp(1, 8);
    site.nodes[4].barred = claimed_slots;
    EXPECT_EQ(plan_field(site.nodes).plan.slots.size(), 8);
}

TEST(Planner, KeepsToClaims) {
    Site site{8};
    site.camp(1, 8);
    for (SurveyedNode& node : site.nodes) {
        node.barred = claimed_slots;
    }
    site.nodes[4].fixed = claimed_slots;
    const SlotPlan plan = plan_slots(model_field(site.nodes));
    for (int node = 0; node < 8; ++node) {
        EXPECT_EQ(plan.slots[node] & claimed_slots, node == 4 ? claimed_slots : 0);
        EXPECT_NE(plan.slots[node] & ~claimed_slots, 0);
    }
}

TEST(Planner, AnIslandIsNamedAndDoesNotSetTheRate) {
    Site site{7};
    site.camp(1, 5);
    site.link(6, 7);
    const SlotPlan plan = plan_slots(model_field(site.nodes));
    EXPECT_THAT(plan.rating.unserved, ElementsAre(NodeId{6}, NodeId{7}));
    EXPECT_GT(plan.rating.rate, 20 * slot_rate);
}

TEST(Planner, NobodyAndOneNodeNeedNoPlan) {
    EXPECT_THAT(plan_slots(model_field({})).slots, IsEmpty());
    EXPECT_EQ(plan_slots(model_field(Site{1}.nodes)).rating.rate, 0);
}

TEST(Planner, StopsNearItsLimitOfWorkAndRepeatsItself) {
    constexpr std::uint64_t work_max = 10'000'000;
    const FieldModel field = model_field(scattered(200, 3.5, Seed{2}).nodes);
    const SlotPlan plan = plan_slots(field, work_max);
    EXPECT_GT(plan.work, work_max);
    EXPECT_LT(plan.work, work_max * 3 / 2);
    EXPECT_EQ(plan_slots(field, work_max).slots, plan.slots);
}

RC_GTEST_PROP(PlanCodec, PagesTogetherGiveThePlanBack, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    FieldPlan plan{
        .summary = {.number = 2, .planner = NodeId{1}, .pace = 44, .narrowest = NodeId{7}, .behind = 3}};
    for (auto left = 1 + random.below(1000); left > 0; --left) {
        plan.slots[static_cast<NodeId>(1 + random.below(65'535))] =
            static_cast<SlotSet>(random.next() & random.next() & random.next());
    }
    std::optional<FieldPlan> read;
    for (const Notice& notice : plan_notices(plan, 1000)) {
        RC_ASSERT(notice.body.size() <= notice_bytes_max);
        FieldPlan page = read_plan_page(notice).value();
        page.slots.merge(read.value_or(FieldPlan{}).slots);
        read = page;
    }
    RC_ASSERT(read == plan);
}

TEST(PlanCodec, APageIsHeldOnlyWhileItSpreads) {
    const Notice page = plan_notices({.summary = {.number = 1}, .slots = {{NodeId{1}, 1}}}, 10'000).at(0);
    GossipStore store;
    hear_plan_page(store, 0, page);
    hear_plan_page(store, 20'000, page);
    EXPECT_THAT(store.notices(), IsEmpty());
    hear_plan_page(store, 10'100, page);
    retire_plan_pages(store, 11'000);
    EXPECT_EQ(store.notices().size(), 1);
    retire_plan_pages(store, 20'000);
    EXPECT_THAT(store.notices(), IsEmpty());
}

TEST(Planner, StopsWhenItIsAskedTo) {
    const FieldModel field = model_field(scattered(100, 3.5, Seed{2}).nodes);
    const std::stop_source stop;
    stop.request_stop();
    EXPECT_LT(plan_slots(field, planning_work_max, stop.get_token()).work, plan_slots(field).work / 10);
}

RC_GTEST_PROP(SurveyCodec, AnyLinksThatDecodeCanBePlanned, (const std::vector<Bytes>& tails)) {
    std::vector<SurveyedNode> survey;
    for (const Bytes& tail : tails) {
        BitReader in{tail};
        if (SurveyedNode node = read_surveyed(in, static_cast<NodeId>(survey.size() + 1)); in.ok()) {
            survey.push_back(std::move(node));
        }
    }
    const FieldModel field = model_field(survey);
    const SlotPlan plan = plan_slots(field, 100'000);
    RC_ASSERT(plan.slots.size() == field.nodes.size());
    RC_ASSERT(std::isfinite(plan.rating.rate));
}

}  // namespace
}  // namespace emberline
