#include <gtest/gtest.h>

#include "core/port/caps.h"
#include "core/transport/live/filled_buffer.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Generation generation = 50;
constexpr std::size_t roomy = 230;

struct CodingBufferTest : testing::Test {
    // Sends one mix, as a frame would carry it. True if it was news.
    bool pass(const CodingBuffer& from, CodingBuffer& to, std::size_t room_bits = roomy,
              GenerationRange generations = {generation, generation}) {
        ++origin.slot;
        const Combination mixed =
            from.thinned_mix(origin, generations, random, [&](const Combination& candidate) {
                BitWriter trial;
                write_coding_vector(trial, origin, span_of(candidate.terms));
                return trial.bit_count() <= room_bits;
            });
        if (mixed.terms.empty()) {
            return false;
        }
        BitWriter out;
        write_coding_vector(out, origin, {mixed.terms.data(), mixed.terms.size()});
        EXPECT_LE(out.bit_count(), room_bits);
        BitReader in{out.bytes()};
        const CodingVectorTerms terms = read_coding_vector(in, origin);
        return to.add(now, {terms.data(), terms.size()}, mixed.symbol, completed);
    }

    void fill(const CodingBuffer& from, CodingBuffer& to, int rank, std::size_t room_bits = roomy) {
        for (int tries = 0; tries < 2000 && to.rank(generation) < rank; ++tries) {
            pass(from, to, room_bits);
        }
        ASSERT_EQ(to.rank(generation), rank);
    }

    Instant now{};
    Origin origin{NodeId{1}, BootId{5}, first_stamp_of(generation), 1};
    Random random{Seed{3}};
    CodingBuffer source;
    CodingBuffer relay;
    CodingBuffer sink;
    std::vector<Message> completed;
};

TEST_F(CodingBufferTest, ALongMessageArrivesWholeAndOnce) {
    const Message message = message_of(generation, 3, 0, 5 * short_fragment_bytes);
    const int fragments = add_message(source, now, message);
    EXPECT_EQ(add_message(source, now, message), 0);
    completed.clear();
    fill(source, sink, fragments);
    EXPECT_FALSE(pass(source, sink));
    EXPECT_EQ(completed, std::vector{message});
}

TEST_F(CodingBufferTest, ARelayFarShortOfAPeakGenerationStillPassesOnAllItHas) {
    for (SourceIndex source_index = 0; source_index < 12; ++source_index) {
        fill_up(source, now, generation, source_index, 1 + 10 / (source_index + 1));
    }
    fill(source, relay, 12);
    EXPECT_EQ(relay.width_after(generation - 1), source.rank(generation));
    EXPECT_TRUE(completed.empty());
    for (int frame = 0; frame < 16; ++frame) {
        pass(relay, sink);
    }
    EXPECT_EQ(sink.rank(generation), 12);
}

TEST_F(CodingBufferTest, AGenerationTooWideForOneCodingVectorArrivesInParts) {
    for (SourceIndex source_index = 0; source_index < consoles_max; ++source_index) {
        fill_up(source, now, generation, source_index, 2);
    }
    fill(source, sink, 2 * consoles_max, 90);
    EXPECT_EQ(completed.size(), 2 * consoles_max);
}

TEST_F(CodingBufferTest, EachSideTakesWhatItLacksFromAMixOfTwoGenerationsFarApart) {
    for (CodingBuffer* const node : {&source, &relay}) {
        fill_up(*node, now, generation - 3, 0, 1);
    }
    for (CodingBuffer* const node : {&relay, &sink}) {
        fill_up(*node, now, generation, 1, 1);
    }
    fill_up(relay, now, generation - 1, 2, 5);
    const Combination mixed =
        relay.mix(origin, {.first = generation, .last = generation, .second = generation - 3});
    EXPECT_TRUE(source.add(now, span_of(mixed.terms), mixed.symbol, completed));
    EXPECT_TRUE(sink.add(now, span_of(mixed.terms), mixed.symbol, completed));
    EXPECT_EQ(completed, (std::vector{message_of(generation, 1, 0), message_of(generation - 3, 0, 0)}));
}

TEST_F(CodingBufferTest, AGenerationWiderThanAnyCodingVectorIsMixedInParts) {
    constexpr int each = 400;
    static_assert(3 * each > vector_columns_max);
    for (SourceIndex source_index = 0; source_index < 3; ++source_index) {
        for (int place = 0; place < each; ++place) {
            const Term term{
                FragmentName{generation, source_index, static_cast<std::uint16_t>(place)}.column(), 1};
            source.add(now, {&term, 1}, Bytes{1}, completed);
        }
    }
    EXPECT_TRUE(source.mix(origin, {generation, generation}).terms.empty());
    for (int frame = 0; frame < 10; ++frame) {
        EXPECT_TRUE(pass(source, sink));
    }
}

TEST_F(CodingBufferTest, AGenerationOfFullRankIsSolvedWhateverTheNextOneLacks) {
    fill_up(source, now, generation, 0, 3);
    fill_up(source, now, generation + 1, 0, 5);
    pass(source, sink, roomy, {generation, generation + 1});
    fill(source, sink, 3);
    EXPECT_EQ(completed.size(), 3);
    EXPECT_EQ(sink.rank(generation + 1), 1);
}

TEST_F(CodingBufferTest, ARowThatWaitsForAGenerationThatWasLeaptOverNoLongerCounts) {
    fill_up(source, now, generation - 1, 0, 3);
    fill_up(source, now, generation, 0, 2);
    pass(source, sink, roomy, {generation - 1, generation});
    for (int frame = 0; frame < 20 && sink.rank(generation) < 2; ++frame) {
        pass(source, sink);
        sink.note_holding(first_stamp_of(generation) - 1);
    }
    EXPECT_EQ(completed.size(), 2);
}

TEST_F(CodingBufferTest, ANodeThatHasLeaptStillSolvesTheMixesThatAreMeantForThoseWhoHaveNot) {
    fill_up(source, now, generation - 1, 0, 3);
    fill_up(source, now, generation, 0, 2);
    for (int frame = 0; frame < 10; ++frame) {
        pass(source, sink, roomy, {generation - 1, generation});
        sink.note_holding(first_stamp_of(generation) - 1);
    }
    EXPECT_EQ(completed.size(), 5);
    EXPECT_EQ(sink.rank(generation), 2);
}

TEST_F(CodingBufferTest, AGenerationStaysOnOfferUntilWellAfterTheCommitPointHasPassedIt) {
    fill_up(source, now, generation, 0, 3);
    const Stamp end = first_stamp_of(generation + epoch_generations) - 1;
    source.retire(now, end - 1);
    source.retire(now + 1h, end);
    source.retire(now + 1h + 2s, end);
    EXPECT_EQ(source.rank(generation), 3);

    source.retire(now + 1h + 20s, end);
    fill_up(source, now, generation, 0, 3);
    EXPECT_EQ(source.rank(generation), 0);
}

TEST_F(CodingBufferTest, ASourceIndexesNextSourceCanReuseTheNamesOfVoidMessages) {
    fill_up(source, now, generation, 0, 2);
    fill_up(source, now, generation, 1, 3);
    source.void_source_indexes(1U << 1U, first_stamp_of(generation) - 1);
    EXPECT_EQ(source.rank(generation), 2);
    EXPECT_EQ(source.width_after(generation - 1), 2);

    const Message successor = message_of(generation, 1, 0, 9);
    add_message(source, now, successor);
    completed.clear();
    fill(source, sink, 3);
    EXPECT_EQ(std::ranges::count(completed, successor), 1);
}

// After a restart, ordering holds what its disk had, beyond the commit point, while the buffer is empty.
TEST_F(CodingBufferTest, ARowTiedToWhatOrderingHoldsAlreadyHidesNoLack) {
    const std::vector<Term> terms{{FragmentName{generation}.column(), 1},
                                  {FragmentName{generation + 2}.column(), 1}};
    ASSERT_TRUE(sink.add(now, terms, Bytes(fragment_bytes, 7), completed));
    sink.note_holding(first_stamp_of(generation));
    EXPECT_EQ(sink.rank(generation + 2), 1);

    sink.note_holding(first_stamp_of(generation + epoch_generations));
    EXPECT_EQ(sink.rank(generation + 2), 0);
}

TEST_F(CodingBufferTest, AGenerationThatIsSentInVainStarvesNoLaterOne) {
    fill_up(source, now, generation, 0, 2);
    fill_up(source, now, generation + 20, 0, 1);
    Random lots{Seed{1}};
    const auto later_ones_in = [&](int frames) {
        int later = 0;
        for (int frame = 0; frame < frames; ++frame) {
            const GenerationRange sent = source.unless_futile({generation, generation}, lots);
            source.note_sent(sent);
            later += sent.first == generation + 20 ? 1 : 0;
        }
        return later;
    };
    EXPECT_EQ(later_ones_in(60), 0);
    EXPECT_NEAR(later_ones_in(120), 50, 25);
}

TEST_F(CodingBufferTest, TheBufferHoldsAllThatMayBeUnacceptedAndWhenFullMakesRoomOnceTheCommitPointMoves) {
    constexpr auto window = static_cast<Generation>(Caps{}.unaccepted_fragments);
    for (Generation next = 1; next <= 3 * window; ++next) {
        for (SourceIndex source_index = 0; source_index < consoles_max; ++source_index) {
            fill_up(sink, now, next, source_index, 1);
        }
    }
    EXPECT_EQ(sink.rank(window + fragment_count_max), consoles_max);
    EXPECT_EQ(sink.rank(3 * window), 0);

    sink.retire(now, first_stamp_of(2 * window));
    fill_up(sink, now, 3 * window, 0, 1);
    EXPECT_EQ(sink.rank(3 * window), 1);
}

}  // namespace
}  // namespace emberline
