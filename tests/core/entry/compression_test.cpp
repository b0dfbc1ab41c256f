// A compressed command, from its console to any node's log and to an export.
#include "core/entry/compression.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/base/random.h"
#include "core/base/require.h"
#include "core/entry/admin_record.h"
#include "core/entry/command_pack.h"
#include "core/service/proof/authority.h"
#include "core/service/proof/proof.h"
#include "core/service/proof/verifier.h"
#include "core/service/read/transfer.h"
#include "core/support/console_rig.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using testing::ElementsAre;

constexpr NodeId sender{1};
constexpr NodeId gate{7};
constexpr MeshId mesh{1};

const CredentialIssuer issuer{{.secret = {1}}, {{sender, Role::console}, {gate, Role::relay}}};

// About 190 bytes.
Bytes gate_command(unsigned number) {
    return bytes_of(fmt::format(
        R"({{"action":"close","gate":"gate-{}","reason":"evacuation order","by":"Division {}","position":)"
        R"({{"lat":38.{:06},"lon":-122.{:06}}},"issued":"2027-08-14T16:{:02}:07Z","request":"{:08x}"}})",
        number % 80, number % 7, number * 7919 % 999983, number * 104729 % 999979, number % 60,
        number * 2654435761U));
}

Dictionary learn(unsigned count) {
    std::vector<Bytes> samples;
    for (unsigned number = 1000; number < 1000 + count; ++number) {
        samples.push_back(gate_command(number));
    }
    return Dictionary::learn(samples);
}

Bytes noise(std::size_t length, Random& random) {
    Bytes bytes(length);
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random.next()); });
    return bytes;
}

// A frame with no flags and a window of 1 KiB would hold this block, which is so many times the letter x.
Bytes block_of_xs(std::size_t count) {
    constexpr unsigned repeated_literal = 0b0101;  // with a count of twelve bits
    return {static_cast<std::uint8_t>(repeated_literal | count << 4U), static_cast<std::uint8_t>(count >> 4U),
            'x', 0};
}

class Compression : public testing::Test {
protected:
    void SetUp() override { start(console, dictionary); }

    static NodeConfig config_of(NodeId id, const Dictionary& words) {
        return {.id = id, .mesh = mesh, .dictionary = words, .credentials = issuer.credentials_for(id)};
    }

    static void start(ConsoleRig& rig, const Dictionary& words) {
        rig.config = config_of(sender, words);
        rig.boot();
        rig.admit();
    }

    static Draft stamp(ConsoleRig& rig, const std::vector<Submission>& submissions) {
        for (const Submission& submission : submissions) {
            std::ignore = rig.submit(submission);
        }
        return rig.stamp({pack_commands_max}).value();
    }

    // Gives the bytes of its message.
    std::size_t send(const std::vector<Submission>& submissions) {
        const Draft draft = stamp(console, submissions);
        node.log->append(sender, {.stamp = console.source.stamp, .kind = draft.kind, .body = draft.body});
        node.sync();
        return draft.body.size();
    }

    [[nodiscard]] Entry read(LogIndex index) const {
        const Trust trust{node.config};
        const Verifier verifier{node.config, trust, node.disk.records, *node.writes};
        Entry entry = node.log->entry(index).value();
        apply_finding(run_check(verifier.check_of(entry, *node.log).value()), entry);
        return entry;
    }

    // What a unit without a console's keys can put in the log.
    Entry inject(const Entry& entry) {
        node.append(entry);
        node.sync();
        return read(node.log->tip().index);
    }

    const Dictionary dictionary = learn(40);
    ConsoleRig console;
    LogRig node{config_of(gate, dictionary)};
    Random random{Seed{1}};
};

TEST_F(Compression, CommandsLikeTheSamplesShareASignedFrame) {
    EXPECT_LE(send({{.payload = gate_command(1), .targets = {gate}}, {.payload = gate_command(2)}}),
              fragment_bytes);
    for (const unsigned number : {1, 2}) {
        EXPECT_EQ(read(number).payload, gate_command(number));
        EXPECT_TRUE(read(number).authenticated);
    }
}

TEST_F(Compression, RandomBytesTravelAsWithNoDictionary) {
    ConsoleRig plain;
    start(plain, {});
    for (std::size_t length = 1; length <= 1000; length += length < 240 ? 1 : 95) {
        const Submission submission{.payload = noise(length, random),
                                    .retry_key = std::to_string(length),
                                    .targets = std::vector<NodeId>(length % 2, gate),
                                    .first_try = true,
                                    .giver = Giver{}};
        const Draft with = stamp(console, {submission});
        const Draft without = stamp(plain, {submission});
        ASSERT_EQ(std::tie(with.kind, with.body), std::tie(without.kind, without.body)) << length;
    }
}

TEST_F(Compression, EveryFormOfBodyKeepsItsFieldsAndShrinks) {
    const Bytes payload = gate_command(1);
    const RetryTag tag = packed({.hash = 5});
    for (Entry entry : std::vector<Entry>{
             {.payload = payload},
             {.payload = payload, .targets = {gate}},
             {.payload = payload, .retry_tag = tag},
             {.payload = payload, .targets = {gate}, .retry_tag = tag, .proof = {ProofKind::macs, Bytes(5)}},
             {.payload = payload,
             .zone = ZoneAddress{"north", 9},
             .subject = "road",
             .expires_after_s = 30}}) {
        const std::size_t plain_bytes = seal(entry).body.size();
        compress(entry, dictionary);
        const Draft draft = seal(entry);
        const StoredEntry stored{.kind = draft.kind, .body = draft.body, .dictionary = dictionary};
        EXPECT_EQ(open_entry(0, stored), entry);
        EXPECT_EQ(proof_kind_of(stored), entry.proof.kind);
        EXPECT_LE(draft.body.size(),
                  plain_bytes - payload.size() + entry.compressed.size() + compressed_head_bytes_max);
        EXPECT_EQ(commands_in({.kind = draft.kind, .body = draft.body}).size(), 1U);
    }
}

TEST_F(Compression, NeverCostsACommandItsSignature) {
    Bytes payload = noise(180, random);
    payload.resize(600, ' ');
    send({{.payload = payload}});
    EXPECT_TRUE(read(1).authenticated);
    EXPECT_LT(read(1).compressed.size(), 210U);

    Entry stripped = read(1);
    stripped.proof = {};
    stripped.verdict = Verdict::applies;
    EXPECT_EQ(inject(stripped).verdict, Verdict::forged);
}

TEST_F(Compression, UnpacksToAPayloadsLengthAtMost) {
    EXPECT_EQ(dictionary.decompress(block_of_xs(command_bytes_max)), Bytes(command_bytes_max, 'x'));
    EXPECT_EQ(dictionary.decompress(block_of_xs(command_bytes_max + 1)), std::nullopt);
    EXPECT_EQ(dictionary.decompress(block_of_xs(0)), std::nullopt);
    EXPECT_EQ(Dictionary{}.decompress(block_of_xs(9)), std::nullopt);
}

TEST_F(Compression, WhatDoesNotUnpackIsForgedAndKeepsItsPlace) {
    const Entry bad = inject({.targets = {gate}, .compressed = Bytes(200, 0xff)});
    EXPECT_EQ(bad.verdict, Verdict::forged);
    EXPECT_TRUE(bad.payload.empty());
    EXPECT_NO_THROW((LogChain{mesh, mesh}.add(bad)));
}

TEST_F(Compression, TheMeshsOwnRecordsStayPlain) {
    Entry record{.payload = mark_key_list(Bytes(100, 'x'))};
    compress(record, dictionary);
    EXPECT_TRUE(record.compressed.empty());
    EXPECT_EQ(inject({.compressed = dictionary.compress(record.payload).value()}).verdict, Verdict::forged);
}

TEST_F(Compression, ARetryIsKnownByItsPayloadHoweverItWasCompressed) {
    Entry entry{.payload = Bytes(200, 'x'), .retry_tag = packed({.hash = 5})};
    set_blank_proof(entry, ProofKind::signature);
    for (const Bytes& form : {dictionary.compress(entry.payload).value(), block_of_xs(200), Bytes{}}) {
        entry.compressed = form;
        node.append(entry);
        node.sync();
        node.boot();
    }
    const auto has = [](Verdict verdict) { return testing::Field(&Entry::verdict, verdict); };
    EXPECT_THAT(node.delivered(),
                ElementsAre(has(Verdict::applies), has(Verdict::repeat), has(Verdict::repeat)));

    LogRig refilled{node.config};
    refilled.log->jump_to(node.log->tip());
    refilled.refill(node);
    EXPECT_EQ(refilled.delivered(), node.delivered());
}

TEST_F(Compression, AnUnsignedPlainCopyDoesNotTakeASignedCommandsPlace) {
    Entry entry{.payload = gate_command(1), .retry_tag = packed({.hash = 5})};
    EXPECT_EQ(inject(entry).verdict, Verdict::unproven);
    compress(entry, dictionary);
    set_blank_proof(entry, ProofKind::signature);
    node.append(entry);
    node.sync();
    EXPECT_EQ(node.delivered().back().verdict, Verdict::applies);
}

TEST_F(Compression, AnImportRefusesAPayloadThatWasEdited) {
    send({{.payload = gate_command(1)}});
    const auto import = [&](const Entry& entry) {
        const MemoryDisk disk;
        WriteBatch batch;
        LogImport{node.config, {}, disk, mesh}.add(entry, batch);
    };
    Entry entry = read(1);
    EXPECT_NO_THROW(import(entry));
    entry.payload = gate_command(2);
    EXPECT_THROW(import(entry), InputError);
}

TEST(Dictionary, IsLearntFromTwoSamplesOrFromThousands) {
    for (const unsigned count : {2, 5000}) {
        const Dictionary learnt = learn(count);
        const Bytes block = learnt.compress(gate_command(1)).value();
        EXPECT_LT(block.size(), 100U);
        EXPECT_EQ(Dictionary(Bytes{learnt.bytes().begin(), learnt.bytes().end()}).decompress(block),
                  gate_command(1));
    }
    EXPECT_FALSE(Dictionary::learn({bytes_of("a"), bytes_of("b")}).empty());
    EXPECT_THROW(std::ignore = Dictionary::learn({bytes_of("open"), bytes_of("open")}), InputError);
}

}  // namespace
}  // namespace emberline
