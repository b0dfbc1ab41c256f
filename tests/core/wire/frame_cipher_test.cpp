#include "core/wire/frame_cipher.h"

#include <gtest/gtest.h>

#include "core/port/radio.h"
#include "core/transport/sync/fake_node.h"

namespace emberline {
namespace {

constexpr MeshKey key{1, 2, 3};
constexpr Origin usual_origin{NodeId{7}, BootId{99}, 123'456, 35};

// As a receiver would, that has guessed `guess` for what a brief label leaves out.
std::optional<Bytes> open(const Bytes& frame, const Origin& guess, const MeshKey& with = key) {
    auto label = read_label(frame);
    if (label && label->form == LabelForm::brief) {
        label->origin = {label->origin.node, guess.boot, guess.slot,
                         expand_view(label->origin.view, guess.view)};
    }
    Bytes body;
    const bool opens =
        label && FrameCipher{with}.open(frame, *label, body) && label->origin.badge == guess.badge;
    return opens ? std::optional{body} : std::nullopt;
}

TEST(FrameCipher, AnyBodyThatFitsComesBackUnderEitherLabel) {
    Random random{Seed{1}};
    for (int round = 0; round < 500; ++round) {
        const Origin origin{static_cast<NodeId>(1 + random.below(65535)), BootId{random.next()},
                            static_cast<Slot>(random.below(std::uint64_t{1} << 40U)),
                            static_cast<ViewNumber>(random.next() >> (33 + random.below(31)))};
        const LabelForm form = random.chance(0.5) ? LabelForm::full : LabelForm::brief;
        const std::size_t room = body_bytes_max(origin, form);
        const Bytes body =
            testing::random_bytes(random.next(), round % 2 == 0 ? room : 1 + random.below(room));
        const Bytes frame = FrameCipher{key}.seal(origin, form, body);
        EXPECT_EQ(frame.size() - body.size(), frame_bytes_max - room);
        EXPECT_EQ(open(frame, form == LabelForm::brief ? origin : Origin{}), body);
    }
}

TEST(FrameCipher, AFullLabelShowsItsHistoryAndOpensInNoOther) {
    constexpr HistoryName own = 0x1234'3fa2;
    Origin origin = usual_origin;
    origin.history = short_name(own);
    const Bytes frame = FrameCipher{frame_key(key, own)}.seal(origin, LabelForm::full, Bytes{1});
    EXPECT_EQ(read_label(frame).value().origin.history, 0x3fa2);
    EXPECT_TRUE(open(frame, {}, frame_key(key, own)));
    for (const HistoryName other : {0U, 0x3fa2U, own + 1}) {
        EXPECT_FALSE(open(frame, {}, frame_key(key, other))) << other;
    }
}

TEST(FrameCipher, AFlippedBitOrAMissingByteIsNoticed) {
    for (const LabelForm form : {LabelForm::brief, LabelForm::full}) {
        const Bytes frame = FrameCipher{key}.seal(usual_origin, form, testing::random_bytes(1, 30));
        for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
            Bytes changed = frame;
            changed[bit / 8] ^= 1U << bit % 8;
            EXPECT_FALSE(open(changed, usual_origin)) << bit;
        }
        for (Bytes cut = frame; !cut.empty();) {
            cut.pop_back();
            EXPECT_FALSE(open(cut, usual_origin)) << cut.size();
        }
    }
}

TEST(FrameCipher, ABriefFrameOpensOnlyForItsOwnKeyBootSlotAndView) {
    const Bytes frame = FrameCipher{key}.seal(usual_origin, LabelForm::brief, Bytes(10));
    const auto [node, boot, slot, view, key_number, badge, history] = usual_origin;
    EXPECT_TRUE(open(frame, {node, boot, slot, view + 5}));
    EXPECT_FALSE(open(frame, usual_origin, MeshKey{4}));
    EXPECT_FALSE(open(frame, {node, BootId{100}, slot, view}));
    EXPECT_FALSE(open(frame, {node, boot, slot + 1, view}));
    EXPECT_FALSE(open(frame, {node, boot, slot + (Slot{1} << 32U), view}));
    EXPECT_FALSE(open(frame, {node, boot, slot, view + 16}));  // the same low bits
}

TEST(FrameCipher, ABriefFrameShowsItsViewInNoMoreRoom) {
    Origin bound = usual_origin;
    bound.badge = Badge::bound_to({.view = 0x1234});
    const Bytes body = testing::random_bytes(1, 30);
    const Bytes frame = FrameCipher{key}.seal(bound, LabelForm::brief, body);
    EXPECT_EQ(frame.size(), FrameCipher{key}.seal(usual_origin, LabelForm::brief, body).size());
    EXPECT_EQ(open(frame, bound), body);
    for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
        Bytes changed = frame;
        changed[bit / 8] ^= 1U << bit % 8;
        EXPECT_FALSE(open(changed, bound)) << bit;
    }
    Bytes unmasked = frame;
    Cipher::mask(unmasked, bound.badge->code());
    EXPECT_FALSE(open(unmasked, usual_origin));
}

TEST(FrameCipher, ANewBootInAnOldSlotGetsAnotherKeystream) {
    Origin rebooted = usual_origin;
    rebooted.boot = BootId{100};
    const auto cipher_text = [](const Origin& origin) {
        Bytes frame = FrameCipher{key}.seal(origin, LabelForm::brief, Bytes(20));
        frame.resize(frame.size() - tag_bytes);
        return frame;
    };
    EXPECT_NE(cipher_text(usual_origin), cipher_text(rebooted));
}

TEST(FrameCipher, ANearViewIsFoundAcrossTheWrapOfItsLowBits) {
    for (ViewNumber near = 0; near < 100; ++near) {
        for (ViewNumber view = near - std::min<ViewNumber>(near, 8); view < near + 8; ++view) {
            EXPECT_EQ(expand_view(view % 16, near), view);
        }
    }
}

}  // namespace
}  // namespace emberline
