// Three whole nodes talk, and the input spoils their frames: on the air, or inside the seal, with the mesh's
// key. A frame spoilt on the air must change nothing. One spoilt inside may be a lie that stops a node at an
// invariant, since holders of the key are trusted, but it must never corrupt memory or hang.
#include <deque>

#include "core/base/bits.h"
#include "core/base/require.h"
#include "core/node.h"
#include "core/service/proof/authority.h"
#include "core/support/memory_disk.h"
#include "core/wire/frame_cipher.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr MeshKey key{1, 2, 3};
constexpr std::uint16_t nodes = 3;
constexpr Duration run_time = 20s;
constexpr Duration command_gap = 300ms;
// The last node is deaf for a while, so that checkpoints and refill are on the air too.
constexpr Instant deaf_from{7s};
constexpr Instant deaf_until{14s};

struct Host {
    explicit Host(const NodeConfig& config)
        : node(config, {founding_records(config)}, disk, Seed{static_cast<std::uint64_t>(config.id)}, {}) {}

    MemoryDisk disk;
    Node node;
    Origin origin;  // of its last frame with a full label
    Instant origin_at;
};

class SpoiltMesh {
public:
    explicit SpoiltMesh(ByteView input) : input_(input), spared_(input_.bits(9)) {
        for (std::uint16_t id = 1; id <= nodes; ++id) {
            hosts_.emplace_back(NodeConfig{
                .id = NodeId{id},
                .role = id == 1 ? Role::console : Role::relay,
                .key = key,
                .credentials = CredentialIssuer{{}, {{NodeId{1}, Role::console}, {NodeId{id}, Role::relay}}}
                                   .credentials_for(NodeId{id}),
                .founders = {{NodeId{1}, BootId{1}}}});
        }
    }

    void run() {
        for (Instant next_command = now_; now_ < Instant{run_time};) {
            const auto deadline = [&](const Host& host) {
                return host.node.next_deadline().value_or(next_command);
            };
            Host& due = *std::ranges::min_element(hosts_, {}, deadline);
            now_ = std::max(now_ + 1us, std::min(deadline(due), next_command));
            if (now_ >= next_command) {
                next_command += command_gap;
                hosts_.front().node.submit(now_,
                                           {.payload = Bytes(1 + random_.below(2 * fragment_bytes), 7)});
                finish_event(hosts_.front());
            }
            due.node.on_timer(now_);
            if (const std::optional<Send> send = finish_event(due)) {
                broadcast(due, send->transmission);
            }
        }
    }

    [[nodiscard]] bool has_lied() const { return lied_; }

private:
    std::optional<Send> finish_event(Host& host) const {
        Effects effects = host.node.take_effects();
        for (auto write = std::move(effects.write); write; write = host.node.take_effects().write) {
            host.disk.save(*write);
            host.node.on_durable(now_, write->id);
        }
        return std::move(effects.send);
    }

    void broadcast(Host& sender, const Transmission& transmission) {
        const Bytes frame = spoil(sender, transmission);
        now_ = std::max(now_, transmission.at);
        for (Host& host : hosts_) {
            const bool is_deaf = &host == &hosts_.back() && now_ > deaf_from && now_ < deaf_until;
            if (&host != &sender && !is_deaf) {
                host.node.on_frame(now_, {transmission.at, 30, frame});
                finish_event(host);
            }
        }
    }

    Bytes spoil(Host& sender, const Transmission& transmission) {
        Bytes frame = transmission.frame;
        Label label = read_label(frame).value();
        if (label.form == LabelForm::full) {
            sender.origin = label.origin;
            sender.origin_at = transmission.at;
        } else {
            const Slot slot =
                sender.origin.slot + (transmission.at - sender.origin_at + stamp_tick / 2) / stamp_tick;
            label.origin = {sender.origin.node, sender.origin.boot, slot,
                            expand_view(label.origin.view, sender.origin.view)};
        }
        if (input_.bits_left() == 0 || spared_-- > 0) {
            return frame;
        }
        spared_ = input_.bits(4);
        Bytes body;
        if (input_.bits(3) == 0 || !frame_cipher_.open(frame, label, body)) {
            overwrite(frame, frame_bytes_max);
            return frame;
        }
        lied_ = true;
        overwrite(body, body_bytes_max(label.origin, label.form));
        return frame_cipher_.seal(label.origin, label.form, body);
    }

    void overwrite(Bytes& bytes, std::size_t bytes_max) {
        if (input_.flag()) {
            bytes.resize(1 + input_.bits(8) % bytes_max);
        }
        std::size_t at = input_.bits(8);
        for (const std::uint8_t flips : input_.raw(input_.bits(5))) {
            bytes[at++ % bytes.size()] ^= flips;
        }
    }

    BitReader input_;
    std::uint64_t spared_;  // frames to leave alone before the next is spoilt
    FrameCipher frame_cipher_{key};
    Random random_{Seed{1}};
    Instant now_;
    std::deque<Host> hosts_;
    bool lied_ = false;
};

}  // namespace
}  // namespace emberline

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    emberline::SpoiltMesh mesh({data, size});
    try {
        mesh.run();
    } catch (const emberline::BrokenInvariant&) {
        if (!mesh.has_lied()) {
            throw;
        }
    }
    return 0;
}
