/* The board has far more. These are the limits of a common chip, with 128 KiB of its flash left for the store. */
MEMORY
{
  FLASH : ORIGIN = 0x00000000, LENGTH = 380K
  RAM   : ORIGIN = 0x20000000, LENGTH = 96K
}
