#include <gtest/gtest.h>

#include "core/transport/sync/fake_node.h"
#include "core/transport/sync/refill_server.h"

namespace emberline::testing {
namespace {

constexpr std::size_t packet_bytes = 238;
constexpr Instant now{};

// One block, whose entries have one to five layers.
class RefillLayers : public ::testing::Test {
protected:
    RefillLayers() {
        for (LogIndex index = block_entries; index < 2 * block_entries; ++index) {
            full.entries[index] = random_bytes(index, 20 + 70 * (index - block_entries));
        }
    }

    // All that the server sends for one report.
    std::vector<RefillSymbol> answer_one_report() {
        const SlicedLog slices{full, packet_bytes};
        const Airspace airspace{nullptr};
        const RefillFetcher fetcher{slices, airspace, Seed{1}};
        RefillServer server{slices, fetcher, airspace, Seed{2}};
        server.hear_wants(now, NodeId{2}, {{block_entries, 2 * block_entries - 1}, {{0, block_entries}}});
        std::vector<RefillSymbol> symbols;
        while (server.has_offer(now)) {
            symbols.push_back(server.mix());
            server.on_sent(symbols.back().block, symbols.back().layer);
        }
        return symbols;
    }

    void decode(const std::vector<RefillSymbol>& symbols) {
        RefillBlock block{{empty, packet_bytes}, 1, EntrySet{}.set()};
        for (const RefillSymbol& symbol : symbols) {
            block.add(symbol.layer, symbol.combination);
        }
        EXPECT_TRUE(block.wanted().none());
    }

    FakeNode full{NodeId{1}};
    FakeNode empty{NodeId{2}};
};

TEST_F(RefillLayers, OneReportBringsThemAll) {
    decode(answer_one_report());
    EXPECT_EQ(empty.entries, full.entries);
}

TEST_F(RefillLayers, MayComeInAnyOrder) {
    std::vector<RefillSymbol> symbols = answer_one_report();
    std::ranges::reverse(symbols);
    decode(symbols);
    EXPECT_EQ(empty.entries, full.entries);
}

}  // namespace
}  // namespace emberline::testing
