#include "core/clock/clock_ledger.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ClockName x{1};
constexpr ClockName y{2};
constexpr ClockName z{3};

std::vector<ClockName> makers(const ClockLedger& ledger, Stamp stamp, std::optional<SourceIndex> source) {
    std::vector<ClockName> names;
    std::ranges::transform(ledger.makers_of(stamp, source), std::back_inserter(names),
                           &ClockLedger::Clock::name);
    return names;
}

void announce(ClockLedger& ledger, SourceIndex source, const ClockAnnouncement& announcement,
              Stamp last_command) {
    ledger.announce(source, announcement, last_command, announcement.reading + 1);
}

TEST(ClockLedger, KnowsEachStampsClockAcrossAPowerCut) {
    ClockLedger ledger;
    announce(ledger, 0, {x, 100}, 0);
    ledger.drop(0, 500);
    announce(ledger, 0, {y, 900}, 0);
    EXPECT_THAT(makers(ledger, 500, 0), ElementsAre(x));
    EXPECT_THAT(makers(ledger, 950, 0), ElementsAre(y));
    EXPECT_NE(ledger.find(x)->family, ledger.find(y)->family);
}

TEST(ClockLedger, NamesBothWhereTwoClocksWereInUseAtOnce) {
    ClockLedger ledger;
    announce(ledger, 0, {x, 100}, 0);
    announce(ledger, 1, {y, 300}, 0);
    EXPECT_THAT(makers(ledger, 350, 0), ElementsAre(x));
    ledger.drop(1, 400);
    EXPECT_THAT(makers(ledger, 350, 0), ElementsAre(x, y));
}

TEST(ClockLedger, LinksAddUp) {
    ClockLedger ledger;
    announce(ledger, 0, {x, 100}, 0);
    announce(ledger, 0, {y, 1000, {{x, 700}}}, 200);
    announce(ledger, 0, {z, 2000, {{y, 50}}}, 200);
    EXPECT_EQ(ledger.find(y), nullptr);
    EXPECT_EQ(ledger.find(z)->family, ledger.find(x)->family);
    EXPECT_EQ(ledger.find(z)->offset - ledger.find(x)->offset, 750);
}

TEST(ClockLedger, TheNamesOfManyBusySourcesAfterOneStepPushNoClockOut) {
    ClockLedger ledger;
    const auto own = [](SourceIndex source) { return ClockName{100U + source}; };
    for (SourceIndex source = 0; source < consoles_max; ++source) {
        announce(ledger, source, {x, 100}, 0);
        announce(ledger, source, {own(source), 1000, {{x, 700}}}, 200);
    }
    for (SourceIndex source = 1; source < consoles_max; ++source) {
        announce(ledger, source, {own(0), 1200, {{own(source), 0}, {x, 700}}}, 1100);
    }
    EXPECT_THAT(makers(ledger, 200, 5), ElementsAre(x));
    EXPECT_THAT(makers(ledger, 1100, 5), ElementsAre(own(0)));
}

TEST(ClockLedger, ForgetsTheOldestClockAndThenSaysSo) {
    ClockLedger ledger;
    announce(ledger, 1, {x, 1}, 0);
    for (std::uint32_t cut = 1; cut <= ClockLedger::retired_max + 1; ++cut) {
        announce(ledger, 0, {ClockName{100 + cut}, 100 * cut}, 0);
        ledger.drop(0, 100 * cut + 50);
    }
    EXPECT_THAT(makers(ledger, 150, 1), IsEmpty());
    EXPECT_THAT(makers(ledger, 250, std::nullopt), ElementsAre(ClockName{102}));
}

TEST(ClockLedger, ACommandOfASourceThatNamedNoClockHasNone) {
    ClockLedger ledger;
    announce(ledger, 0, {x, 100}, 0);
    ledger.count_command(1, 150);
    ledger.drop(0, 200);
    EXPECT_THAT(makers(ledger, 150, 1), IsEmpty());
}

TEST(ClockLedger, ANewClockOrAStepIsABreak) {
    ClockLedger ledger;
    announce(ledger, 0, {x, 100}, 0);
    EXPECT_EQ(ledger.last_break(), 101);
    announce(ledger, 1, {y, 300}, 0);
    EXPECT_EQ(ledger.last_break(), 301);
    announce(ledger, 0, {y, 400, {{x, 50}}}, 200);
    EXPECT_EQ(ledger.last_break(), 401);
}

TEST(ClockLedger, AJoiningSourceARestartAndANewNameAreNoBreak) {
    ClockLedger ledger;
    announce(ledger, 0, {x, 100}, 0);
    announce(ledger, 1, {x, 200}, 0);
    ledger.drop(0, 250);
    ledger.drop(1, 0);
    announce(ledger, 0, {x, 300}, 0);
    announce(ledger, 0, {y, 400, {{x, 0}}}, 350);
    EXPECT_EQ(ledger.last_break(), 101);
}

TEST(ClockLedger, AClockThatReturnsAfterAnotherWasUsedIsABreak) {
    ClockLedger ledger;
    announce(ledger, 0, {x, 100}, 0);
    ledger.drop(0, 150);
    announce(ledger, 0, {y, 200}, 0);
    ledger.drop(0, 250);
    announce(ledger, 0, {x, 900}, 0);
    EXPECT_EQ(ledger.last_break(), 901);
}

TEST(ClockLedger, TheBreakIsSaved) {
    ClockLedger ledger;
    announce(ledger, 0, {x, 100}, 0);
    BitWriter out;
    ledger.write(out);
    BitReader in{out.bytes()};
    ClockLedger read;
    read.read(in);
    EXPECT_TRUE(in.ok());
    EXPECT_EQ(read.last_break(), 101);
}

}  // namespace
}  // namespace emberline
