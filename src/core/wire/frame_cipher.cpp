#include "core/wire/frame_cipher.h"

#include <boost/container/static_vector.hpp>
#include <boost/endian/conversion.hpp>

#include "core/base/bits.h"
#include "core/base/formats.h"
#include "core/port/crypto.h"
#include "core/port/radio.h"

namespace emberline {

namespace {

constexpr unsigned version_bits = 3;
constexpr unsigned tiny_version = 7;
// The label's first field has the version up to 6, and 0 for any from 7 on. From 6 on, a full label
// may add to it.
constexpr unsigned first_version_that_adds = 6;
constexpr unsigned version_shown = 0;
constexpr unsigned version_meant = 7;
constexpr unsigned first_version_with_keys = 2;
constexpr unsigned later_versions_max = 255;
constexpr unsigned history_bits = 16;
constexpr unsigned node_hash_bits = 5;
constexpr unsigned view_low_bits = 4;
constexpr unsigned slot_bits = std::countr_zero(static_cast<std::uint64_t>(slot_limit));
constexpr std::size_t label_bytes_max = 40;

Bytes write_label(const Origin& origin, LabelForm form) {
    BitWriter out;
    if (form == LabelForm::tiny) {
        out.bits(tiny_version, version_bits);
        out.bits(node_hash(origin.node), node_hash_bits);
        return std::move(out).take();
    }
    out.bits(version_shown, version_bits);
    out.flag(form == LabelForm::full);
    out.bits(origin.view, view_low_bits);
    out.bits(static_cast<std::uint64_t>(origin.node), node_bits);
    if (form == LabelForm::full) {
        out.bits(static_cast<std::uint64_t>(origin.boot), boot_bits);
        out.bits(static_cast<std::uint64_t>(origin.slot), slot_bits);
        out.number(origin.view >> view_low_bits);
        const bool has_more = wire_format_version > version_meant || origin.history != 0;
        out.number(2 * std::uint64_t{origin.key} + (has_more ? 1 : 0));
        if (has_more) {
            out.number(wire_format_version - version_meant);
            out.bits(origin.history, history_bits);
        }
    }
    return std::move(out).take();
}

Nonce nonce_of(const Origin& origin) {
    Nonce nonce{};
    boost::endian::store_little_u64(nonce.data(), static_cast<std::uint64_t>(origin.boot));
    boost::endian::store_little_u40(&nonce[boot_bits / 8], static_cast<std::uint64_t>(origin.slot));
    return nonce;
}

// It says whether the tag is masked, so that nobody can take a mask off.
auto context_of(ByteView label, ViewNumber view, bool is_masked) {
    boost::container::static_vector<std::uint8_t, label_bytes_max + sizeof view> context(sizeof view);
    boost::endian::store_little_u32(context.data(), view);
    context.insert(context.end(), label.begin(), label.end());
    context.resize(context.size() + (is_masked ? 1 : 0));
    return context;
}

}  // namespace

// Fibonacci hashing, since the ids of one field are often in a row.
unsigned node_hash(NodeId node) {
    return (static_cast<std::uint32_t>(node) * 0x9E3779B1U) >> (32 - node_hash_bits);
}

std::uint64_t clear_label(ClearKind kind) {
    return version_shown | static_cast<unsigned>(kind) << (version_bits + 1);
}

std::optional<Label> read_label(ByteView frame) {
    BitReader in{frame};
    Label label;
    label.version = in.bits(version_bits);
    if (label.version == tiny_version) {
        return Label{
            wire_format_version, LabelForm::tiny, {}, 1, static_cast<unsigned>(in.bits(node_hash_bits))};
    }
    label.version = label.version == version_shown ? version_meant : label.version;
    label.form = in.flag() ? LabelForm::full : LabelForm::brief;
    label.origin.view = in.bits(view_low_bits);
    label.origin.node = static_cast<NodeId>(in.bits(node_bits));
    if (label.form == LabelForm::full) {
        label.origin.boot = BootId{in.bits(boot_bits)};
        label.origin.slot = static_cast<Slot>(in.bits(slot_bits));
        label.origin.view |= in.number_up_to(~ViewNumber{0} >> view_low_bits) << view_low_bits;
        if (label.version >= first_version_that_adds) {
            const std::uint64_t key_and_more = in.number_up_to(2 * std::uint64_t{~KeyNumber{0}} + 1);
            label.origin.key = key_and_more / 2;
            if (key_and_more % 2 == 1) {
                label.version += in.number_up_to(later_versions_max);
                label.origin.history = in.bits(history_bits);
            }
        } else if (label.version >= first_version_with_keys) {
            label.origin.key = in.number_up_to(~KeyNumber{0});
        }
    } else if (label.version == version_meant) {
        label.version = wire_format_version;
    }
    label.bytes = frame.size() - in.bits_left() / 8;
    return in.ok() && label.origin.node != no_node ? std::optional{label} : std::nullopt;
}

ViewNumber expand_view(ViewNumber low_bits, ViewNumber near) {
    constexpr ViewNumber span = 1U << view_low_bits;
    const ViewNumber lowest = near - std::min(near, span / 2);
    return lowest + (low_bits - lowest) % span;
}

std::size_t body_bytes_max(const Origin& origin, LabelForm form) {
    return frame_bytes_max - tag_bytes - write_label(origin, form).size();
}

MeshKey frame_key(const MeshKey& key, HistoryName history) {
    std::array<std::uint8_t, sizeof history> name{};
    boost::endian::store_little_u32(name.data(), history);
    return history == 0 ? key : derive_key<MeshKey>(key, "history", name);
}

Bytes FrameCipher::seal(const Origin& origin, LabelForm form, ByteView body) {
    Bytes frame = write_label(origin, form);
    const Badge badge = origin.badge.value_or(Badge{0});
    const bool is_masked = form != LabelForm::full && badge.is_bound();
    const auto context = context_of(frame, origin.view, is_masked);
    cipher_.seal(nonce_of(origin), {context.data(), context.size()}, body, frame);
    Cipher::mask(frame, is_masked ? badge.code() : 0);
    return frame;
}

bool FrameCipher::open(ByteView frame, Label& label, Bytes& body) {
    const Nonce nonce = nonce_of(label.origin);
    const ByteView sealed = frame.subspan(label.bytes);
    if (label.form != LabelForm::full) {
        const auto context = context_of(frame.first(label.bytes), label.origin.view, true);
        if (const auto mask = cipher_.open_masked(nonce, {context.data(), context.size()}, sealed, body);
            mask && Badge{*mask}.is_bound()) {
            label.origin.badge = Badge{*mask};
            return true;
        }
    }
    const auto context = context_of(frame.first(label.bytes), label.origin.view, false);
    return cipher_.open(nonce, {context.data(), context.size()}, sealed, body);
}

}  // namespace emberline
