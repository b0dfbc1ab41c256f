// The certificates of a node's HTTP API.
//
// Each node is its own certificate authority, so a stolen relay cannot pose as a console. The authority's key
// derives from the node's key: a bundle holds no further secret, and a replacement has another key. Nobody
// knows a unit's addresses when it is provisioned, so the running node issues its own server certificates.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "core/port/config.h"

struct evp_pkey_st;

namespace emberline {

inline constexpr std::string_view bundle_certificate_file = "api-cert.pem";
// Every server certificate has this name too, for clients behind a tunnel or NAT. No public authority may
// certify it.
inline constexpr std::string_view any_node_name = "node.emberline.internal";

// A browser that trusts a node must not let its thief pose as a public site, so the authority covers only
// addresses and names in private domains.
[[nodiscard]] bool is_certifiable_name(std::string_view name);

// Both are PEM.
struct ServerIdentity {
    std::string certificate;
    std::string key;
};

class ApiAuthority {
public:
    ApiAuthority(const NodeKey& secret, std::string title);
    explicit ApiAuthority(const NodeConfig& config);

    // What clients trust, as PEM. Signatures differ from call to call, and any of them will do.
    [[nodiscard]] std::string certificate() const;
    // Writes it to a bundle's folder, unless a sound one is there.
    void keep_certificate(const std::filesystem::path& folder) const;
    // For these addresses and names, less those that are not certifiable.
    [[nodiscard]] ServerIdentity issue(std::span<const std::string> names) const;

private:
    NodeKey secret_;
    std::string title_;
    std::shared_ptr<evp_pkey_st> key_;
};

}  // namespace emberline
