#include "core/time/time_offers.h"

#include <gtest/gtest.h>

#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Instant start{1h};

bool names(const Bytes& offer, int boot) {
    BitReader in{offer};
    return TimeOffers{static_cast<BootId>(boot), Seed{1}}.hear_trusted(BootId{1000}, in);
}

Bytes offer_of(TimeOffers& offers, Instant now) {
    BitWriter out;
    offers.write(now, out);
    return std::move(out).take();
}

TEST(TimeOffers, OfACrowdItNamesTheLatestInSeveralHellos) {
    TimeOffers offers{BootId{1000}, Seed{1}};
    for (int boot = 1; boot <= 100; ++boot) {
        offers.hear_untrusted(start, static_cast<BootId>(boot));
    }
    std::vector<int> named;
    while (offers.is_awaited(start)) {
        const Bytes offer = offer_of(offers, start);
        EXPECT_LE(offer.size(), 13U);
        for (int boot = 1; boot <= 100; ++boot) {
            if (names(offer, boot)) {
                named.push_back(boot);
            }
        }
    }
    EXPECT_EQ(named.size(), 32U);
    EXPECT_EQ(std::ranges::min(named), 69);
}

TEST(TimeOffers, OpenBugARecordedOfferCountsForNoneOfAMillionOtherBoots) {
    TimeOffers offers{BootId{1000}, Seed{1}};
    offers.hear_untrusted(start, BootId{1});
    const Bytes recording = offer_of(offers, start);
    EXPECT_TRUE(names(recording, 1));
    int fitted = 0;
    for (int boot = 2; boot <= 1'000'000; ++boot) {
        fitted += names(recording, boot) ? 1 : 0;
    }
    expect_open_bug([&] { EXPECT_EQ(fitted, 0); });
}

TEST(TimeOffers, ANeighbourThatWasHeardBeforeALeapIsNotNamed) {
    TimeOffers offers{BootId{1000}, Seed{1}};
    offers.follow_clock(start, 5000);
    offers.hear_untrusted(start, BootId{7});
    offers.follow_clock(start + 1s, 5000 + 2s / stamp_tick);
    offers.hear_untrusted(start + 1s, BootId{8});
    offers.follow_clock(start + 9s, 5000 + 10s / stamp_tick);
    const Bytes offer = offer_of(offers, start + 9s);
    EXPECT_FALSE(names(offer, 7));
    EXPECT_TRUE(names(offer, 8));
}

TEST(TimeOffers, ANeighbourThatHasGoneIsForgotten) {
    TimeOffers offers{BootId{1000}, Seed{1}};
    offers.hear_untrusted(start, BootId{7});
    EXPECT_FALSE(offers.is_awaited(start + 2min));
    EXPECT_FALSE(names(offer_of(offers, start + 2min), 7));
}

TEST(TimeOffers, HellosThatDoNotHelpGrowRare) {
    TimeOffers offers{BootId{1000}, Seed{1}};
    int hellos = 0;
    for (Instant now = start; now < start + 100s; now = offers.hello_due().value(), ++hellos) {
        offers.on_hello(now);
        offers.want_hello(now, true, 1);
    }
    EXPECT_LE(hellos, 16);
    EXPECT_GE(hellos, 10);
}

}  // namespace
}  // namespace emberline
