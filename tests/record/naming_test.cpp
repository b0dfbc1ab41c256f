#include "record/naming.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using testing::ElementsAre;

constexpr NodeId console{1};
constexpr Digest same_bytes = 77;

// Three commands that no byte tells apart.
constexpr std::array<CommandRow, 3> triplets{
    {{1, console, same_bytes}, {2, console, same_bytes}, {3, console, same_bytes}}};

std::vector<CommandNumber> names_of(const std::vector<Stamp>& stamps, const std::vector<StampClaim>& claims) {
    std::vector<SeenEntry> entries;
    entries.reserve(stamps.size());
    for (const Stamp stamp : stamps) {
        entries.push_back({entries.size() + 1, console, stamp, same_bytes});
    }
    return name_entries(entries, triplets, claims);
}

TEST(Naming, StampsTellEqualPayloadsApart) {
    EXPECT_THAT(names_of({20, 30}, {{1, 10}, {2, 20, true}, {3, 30, true}}), ElementsAre(2, 3));
}

TEST(Naming, ARestampedCommandKeepsItsName) {
    EXPECT_THAT(names_of({20, 40}, {{1, 10}, {2, 20}, {1, 40, true}}), ElementsAre(2, 1));
}

TEST(Naming, AStampUsedTwiceBelongsToTheAcceptedCommand) {
    EXPECT_THAT(names_of({10}, {{1, 10}, {2, 10, true}, {3, 10}}), ElementsAre(2));
}

TEST(Naming, ACommandThatNobodyHeardOfAgainIsPlacedByItsConsolesOrder) {
    EXPECT_THAT(names_of({10, 20, 30}, {{2, 20, true}}), ElementsAre(1, 2, 3));
    EXPECT_THAT(names_of({20, 30}, {{2, 20, true}}), ElementsAre(2, 3));
}

TEST(Naming, EqualCommandsInOnePackAreNamedInTurn) {
    EXPECT_THAT(names_of({10, 10, 10}, {{1, 10}, {2, 10}, {1, 10, true}, {2, 10, true}}),
                ElementsAre(1, 2, 2));
}

TEST(Naming, DuplicatesAreNotExplainedAway) {
    EXPECT_THAT(names_of({10, 10}, {}), ElementsAre(1, 1));
    EXPECT_THAT(names_of({10, 40}, {{1, 10}, {1, 40, true}}), ElementsAre(1, 1));
    EXPECT_THAT(names_of({10, 20, 30, 40}, {}), ElementsAre(1, 2, 3, 1));
}

TEST(Naming, AlteredBytesKeepTheirCommandAndInventedOnesHaveNone) {
    const std::vector<SeenEntry> entries{
        {1, console, 10, 5}, {2, console, 11, 5}, {3, NodeId{2}, 10, same_bytes}};
    EXPECT_THAT(name_entries(entries, triplets, std::vector<StampClaim>{{2, 10, true}}),
                ElementsAre(2, no_command, no_command));
}

}  // namespace
}  // namespace emberline
