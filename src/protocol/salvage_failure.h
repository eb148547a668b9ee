#pragma once

namespace petal {

// SealReports.Report.salvage_failure contains it if no repetition can combine the replicas.
inline constexpr char kAmbiguousSalvageText[] = "their change logs do not show which is newer";

}  // namespace petal
