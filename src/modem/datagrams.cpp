#include "modem/datagrams.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "core/port/crypto.h"

namespace emberline {
namespace {

// They share a word with the age.
constexpr std::uint32_t copy_bit = 1U << 31U;
constexpr std::uint32_t held_bit = 1U << 30U;
constexpr std::uint32_t age_bits = held_bit - 1;

}  // namespace

Bytes Datagrams::tag_of(const MeshKey& key, ByteView rest) {
    const auto [tag_key, is_new] = tag_keys_.try_emplace(key);
    if (is_new) {
        tag_key->second = derive_key<MeshKey>(key, "datagram");
    }
    const auto mac = hmac_sha256(tag_key->second, rest);
    return {mac.begin(), mac.begin() + tag_bytes};
}

Bytes Datagrams::write(const MeshKeys& keys, const AgedFrame& aged) {
    own_frames_.note(aged.frame);
    Bytes datagram(head_bytes + aged.frame.size());
    const auto age = static_cast<std::uint32_t>(std::clamp<Duration::rep>(aged.age.count(), 0, age_bits));
    boost::endian::store_big_u32(
        &datagram[tag_bytes], age | (aged.is_copy ? copy_bit : 0) | (aged.finds_group_held ? held_bit : 0));
    std::ranges::copy(aged.frame, datagram.begin() + head_bytes);
    if (!keys.empty()) {
        std::ranges::copy(tag_of(keys.begin()->second, ByteView{datagram}.subspan(tag_bytes)),
                          datagram.begin());
    }
    return datagram;
}

std::optional<AgedFrame> Datagrams::read(const MeshKeys& keys, ByteView datagram) {
    if (datagram.size() <= head_bytes || datagram.size() > bytes_max) {
        return std::nullopt;
    }
    const ByteView frame = datagram.subspan(head_bytes);
    if (own_frames_.has(frame)) {
        return std::nullopt;
    }
    const bool is_vouched_for = std::ranges::any_of(keys, [&](const auto& key) {
        const Bytes tag = tag_of(key.second, datagram.subspan(tag_bytes));
        return CRYPTO_memcmp(tag.data(), datagram.data(), tag_bytes) == 0;
    });
    if (!is_vouched_for) {
        // No datagram leaves before its frame would have ended.
        return AgedFrame{air_time(frame.size()) * slowdown_, frame};
    }
    const std::uint32_t word = boost::endian::load_big_u32(&datagram[tag_bytes]);
    return AgedFrame{.age = Duration{word & age_bits},
                     .frame = frame,
                     .is_copy = (word & copy_bit) != 0,
                     .finds_group_held = (word & held_bit) != 0,
                     .is_vouched_for = true};
}

}  // namespace emberline
